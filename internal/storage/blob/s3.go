package blob

import (
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// s3Store keeps objects in a bucket. It needs a server with read-after-write
// consistency that honours If-None-Match, as Amazon's and SeaweedFS do.
type s3Store struct {
	endpoints []*endpoint
	keys      *credentials.Credentials
	timeouts  timeouts
	bucket    string
	prefix    string // empty, or ends in a slash
	cluster   string // the ID that each endpoint must show, or empty if they are not checked one by one
	mustExist bool   // see OpenPlace
}

var errNoBucket = errors.New("the bucket does not exist")

func openS3(location string) (Store, error) {
	u, err := url.Parse(location)
	if err != nil || u.Host == "" || u.User != nil {
		return nil, errors.New("the object store's URL must look like s3://bucket/prefix?endpoint=http://host:port")
	}
	s := &s3Store{timeouts: defaultTimeouts, bucket: u.Host, prefix: strings.TrimPrefix(strings.Trim(u.Path, "/")+"/", "/")}
	region := cmp.Or(u.Query().Get("region"), os.Getenv("AWS_REGION"), "us-east-1")
	s.keys, err = credentialsFor(u.Query(), region)
	if err != nil {
		return nil, err
	}
	endpoints := u.Query()["endpoint"]
	if len(endpoints) == 0 {
		endpoints = []string{"https://s3.amazonaws.com"}
	}
	for _, address := range endpoints {
		e := &endpoint{timeouts: &s.timeouts}
		if e.Client, err = e.dial(address, region, s.keys); err != nil {
			return nil, err
		}
		s.endpoints = append(s.endpoints, e)
	}
	return s, nil
}

func (e *endpoint) dial(address, region string, keys *credentials.Credentials) (*minio.Client, error) {
	u, err := url.Parse(address)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" {
		return nil, fmt.Errorf("S3 endpoint %q must start with http:// or https://", address)
	}
	pooled, err := minio.DefaultTransport(u.Scheme == "https")
	if err != nil {
		return nil, err
	}
	pooled.DialContext = limitingUnsent(pooled.DialContext)
	unpooled := pooled.Clone()
	unpooled.DisableKeepAlives = true
	e.transport, e.unpooled = pooled, unpooled
	e.host, e.options = u.Host, minio.Options{
		Transport:  e,
		Secure:     u.Scheme == "https",
		Region:     region,
		MaxRetries: 1,
		Creds:      keys,
	}
	return minio.New(e.host, &e.options)
}

// fromS3 reports whether an error's code was in the reply's body. The client library
// makes up a code for any other reply, such as NoSuchKey for a proxy's 404 page.
func fromS3(reply minio.ErrorResponse) bool { return reply.XMLName.Local == "Error" }

// saysMissing reports whether the store itself answered with code.
func saysMissing(err error, code string) bool {
	reply := minio.ToErrorResponse(err)
	return fromS3(reply) && reply.Code == code
}

// badDigest is S3's code for an upload that does not match its Content-MD5.
const badDigest = "BadDigest"

// contentMD5 returns the digest with which the store checks an upload. It costs about 2 ms a megabyte.
func contentMD5(data []byte) string {
	sum := md5.Sum(data)
	return base64.StdEncoding.EncodeToString(sum[:])
}

// ifAbsent returns the options of a put. The payload goes unsigned: its MD5 shows any damage, and SHA-256 would cost more than the transfer.
func ifAbsent() minio.PutObjectOptions {
	options := minio.PutObjectOptions{DisableContentSha256: true}
	options.SetMatchETagExcept("*")
	return options
}

func (s *s3Store) Put(ctx context.Context, name string, data []byte) error {
	if err := checkName(name); err != nil {
		return err
	}
	options := ifAbsent()
	if len(data) > 2*partBytes {
		return s.putInParts(ctx, name, data, options)
	}
	return s.do(ctx, name, s.withBucket(func(ctx context.Context, c *endpoint) error {
		if _, err := c.PutObject(ctx, s.bucket, s.prefix+name, requestBody(ctx, data), int64(len(data)), contentMD5(data), "", options); err != nil {
			return err
		}
		return s.identify(ctx, c)
	}))
}

// withBucket has a request make the bucket, if it finds none.
func (s *s3Store) withBucket(request s3Request) s3Request {
	return func(ctx context.Context, c *endpoint) error {
		err := request(ctx, c)
		if saysMissing(err, minio.NoSuchBucket) && !s.mustExist {
			made := c.MakeBucket(ctx, s.bucket, minio.MakeBucketOptions{})
			if err = request(ctx, c); saysMissing(err, minio.NoSuchBucket) {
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
	return s.do(reading(ctx), name, func(ctx context.Context, c *endpoint) error {
		body, info, _, err := c.GetObject(ctx, s.bucket, s.prefix+name, options)
		if err != nil {
			return err
		}
		defer body.Close()
		if info.Size < 0 {
			return errors.New("the reply has no length")
		}
		p := buffer(info.Size)
		if info.Size < int64(len(p)) { // A broken connection shows below, as a body that is shorter than its length.
			return ErrShort
		}
		_, err = io.ReadFull(body, p)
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

func (s *s3Store) Delete(ctx context.Context, name string) error {
	if err := checkName(name); err != nil {
		return err
	}
	ctx = context.WithValue(ctx, provisionalKey{}, nil) // No deletion is harmless to another store.
	err := s.do(ctx, name, func(ctx context.Context, c *endpoint) error {
		return c.RemoveObject(ctx, s.bucket, s.prefix+name, minio.RemoveObjectOptions{})
	})
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}
