package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/parcelbright/tidewater/internal/wait"
)

// s3Attempts is how often a request is made before its error is returned, each
// time at the next endpoint. Callers retry too, so it is small.
const s3Attempts = 3

// s3Store keeps objects in a bucket. It needs a server with read-after-write
// consistency that honours If-None-Match, as Amazon's and SeaweedFS do.
type s3Store struct {
	endpoints []minio.Core
	bucket    string
	prefix    string // empty, or ends in a slash
}

func openS3(location string) (Store, error) {
	u, err := url.Parse(location)
	if err != nil || u.Host == "" || u.User != nil {
		return nil, errors.New("the object store's URL must look like s3://bucket/prefix?endpoint=http://host:port")
	}
	s := &s3Store{bucket: u.Host, prefix: strings.TrimPrefix(strings.Trim(u.Path, "/")+"/", "/")}
	region := cmp.Or(u.Query().Get("region"), os.Getenv("AWS_REGION"), "us-east-1")
	endpoints := u.Query()["endpoint"]
	if len(endpoints) == 0 {
		endpoints = []string{"https://s3.amazonaws.com"}
	}
	for _, endpoint := range endpoints {
		client, err := dialS3(endpoint, region)
		if err != nil {
			return nil, err
		}
		s.endpoints = append(s.endpoints, minio.Core{Client: client})
	}
	return s, nil
}

func dialS3(endpoint, region string) (*minio.Client, error) {
	u, err := url.Parse(endpoint)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" {
		return nil, fmt.Errorf("S3 endpoint %q must start with http:// or https://", endpoint)
	}
	return minio.New(u.Host, &minio.Options{
		Secure:     u.Scheme == "https",
		Region:     region,
		MaxRetries: 1,
		Creds: credentials.NewChainCredentials([]credentials.Provider{
			&credentials.EnvAWS{}, &credentials.FileAWSCredentials{},
		}),
	})
}

// do makes a request, and repeats it while the failure may be the endpoint's.
func (s *s3Store) do(ctx context.Context, name string, request func(minio.Core) error) (err error) {
	first, delivered := rand.IntN(len(s.endpoints)), false
	for attempt := range s3Attempts {
		if err = request(s.endpoints[(first+attempt)%len(s.endpoints)]); err == nil {
			return nil
		}
		switch reply := minio.ToErrorResponse(err); {
		case reply.Code == minio.NoSuchKey || reply.Code == minio.NoSuchBucket:
			return notFound(name)
		case reply.Code == minio.PreconditionFailed && !delivered:
			return exists(name)
		case reply.Code == minio.PreconditionFailed:
			return fmt.Errorf("%s exists, perhaps from an attempt whose reply was lost", name)
		case reply.StatusCode/100 == 4 && reply.StatusCode != http.StatusConflict && reply.StatusCode != http.StatusTooManyRequests:
			return fmt.Errorf("%s: %w", name, err)
		}
		if op, ok := errors.AsType[*net.OpError](err); !ok || op.Op != "dial" {
			delivered = true
		}
		if wait.Sleep(ctx, time.Duration(attempt)*100*time.Millisecond) != nil {
			return ctx.Err()
		}
	}
	return fmt.Errorf("%s: %w", name, err)
}

func (s *s3Store) Put(ctx context.Context, name string, data []byte) error {
	if err := checkName(name); err != nil {
		return err
	}
	// The payload goes unsigned: files carry their own checksums, and SHA-256
	// would cost more than the transfer.
	options := minio.PutObjectOptions{DisableContentSha256: true}
	options.SetMatchETagExcept("*")
	if len(data) > 2*partBytes {
		return s.putInParts(ctx, name, data, options)
	}
	return s.do(ctx, name, s.withBucket(ctx, func(c minio.Core) error {
		_, err := c.PutObject(ctx, s.bucket, s.prefix+name, requestBody(ctx, data), int64(len(data)), checksum(ctx, data), "", options)
		return err
	}))
}

// withBucket has a request make the bucket, if it finds none.
func (s *s3Store) withBucket(ctx context.Context, request func(minio.Core) error) func(minio.Core) error {
	return func(c minio.Core) error {
		err := request(c)
		if minio.ToErrorResponse(err).Code == minio.NoSuchBucket {
			made := c.MakeBucket(ctx, s.bucket, minio.MakeBucketOptions{})
			if err = request(c); minio.ToErrorResponse(err).Code == minio.NoSuchBucket {
				return fmt.Errorf("bucket %s is missing and could not be made: %v", s.bucket, made)
			}
		}
		return err
	}
}

// read fills the buffer that the reply's size leads to.
func (s *s3Store) read(ctx context.Context, name string, options minio.GetObjectOptions, buffer func(size int64) []byte) error {
	if err := checkName(name); err != nil {
		return err
	}
	return s.do(ctx, name, func(c minio.Core) error {
		body, info, _, err := c.GetObject(ctx, s.bucket, s.prefix+name, options)
		if err != nil {
			return err
		}
		defer body.Close()
		if info.Size < 0 {
			return errors.New("the reply has no length")
		}
		_, err = io.ReadFull(body, buffer(info.Size))
		return err
	})
}

func (s *s3Store) Get(ctx context.Context, name string) (data []byte, err error) {
	err = s.read(ctx, name, minio.GetObjectOptions{}, func(size int64) []byte {
		data = make([]byte, size)
		return data
	})
	if err != nil {
		return nil, err
	}
	return data, nil
}

func (s *s3Store) ReadAt(ctx context.Context, name string, p []byte, offset int64) error {
	var options minio.GetObjectOptions
	if offset < 0 { // S3 would count it from the end
		return fmt.Errorf("read at %d of %s: negative offset", offset, name)
	}
	if len(p) > partBytes {
		return inParts(ctx, p, func(ctx context.Context, i int, part []byte) error {
			return s.ReadAt(ctx, name, part, offset+int64(i)*partBytes)
		})
	}
	if len(p) > 0 {
		if err := options.SetRange(offset, offset+int64(len(p))-1); err != nil {
			return err
		}
	}
	return s.read(ctx, name, options, func(int64) []byte { return p })
}

func (s *s3Store) List(ctx context.Context, folder string) (objects []Object, err error) {
	if err := checkFolder(folder); err != nil {
		return nil, err
	}
	err = s.do(ctx, folder, func(c minio.Core) error {
		objects = nil
		for o := range c.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.prefix + folder, Recursive: true}) {
			if o.Err != nil {
				return o.Err
			}
			if !strings.HasSuffix(o.Key, "/") { // some servers list empty folders
				objects = append(objects, Object{strings.TrimPrefix(o.Key, s.prefix), o.Size})
			}
		}
		return ctx.Err() // the iterator ends quietly when cancelled
	})
	if errors.Is(err, ErrNotFound) {
		return nil, nil
	}
	slices.SortFunc(objects, byName)
	return objects, err
}

func (s *s3Store) Delete(ctx context.Context, name string) error {
	if err := checkName(name); err != nil {
		return err
	}
	err := s.do(ctx, name, func(c minio.Core) error {
		return c.RemoveObject(ctx, s.bucket, s.prefix+name, minio.RemoveObjectOptions{})
	})
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}
