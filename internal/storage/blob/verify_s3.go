package blob

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/minio/minio-go/v7"
)

// multipartRaces is the most races in which half of the puts are multipart uploads. Each takes several requests.
const multipartRaces = 20

// verify checks what only an S3 store can get wrong.
func (s *s3Store) verify(ctx context.Context, folder string, races int) error {
	put := func(ctx context.Context, name string, data []byte) error {
		if data[0]%2 == 0 {
			return s.Put(ctx, name, data)
		}
		return s.putInParts(ctx, name, data, ifAbsent())
	}
	if err := runRaces(ctx, s, put, folder+"multipart/", min(races, multipartRaces)); err != nil {
		return fmt.Errorf("checking If-None-Match on multipart uploads, which objects over %d MiB need: %w", 2*partBytes>>20, err)
	}
	for _, e := range s.endpoints {
		single := *s
		single.endpoints = []*endpoint{e}
		for _, upload := range []uploader{single.uploadWhole, single.uploadPart} {
			if err := single.verifyDigest(ctx, folder+"digest", upload); err != nil {
				return fmt.Errorf("checking Content-MD5 at %s: %w", e.EndpointURL().Host, err)
			}
		}
	}
	return nil
}

var errDigestIgnored = errors.New("the store took an upload with a wrong digest, so it would keep data that is damaged on the way")

// uploader sends some data with any digest.
type uploader func(ctx context.Context, e *endpoint, key string, data []byte, digest string) error

func (s *s3Store) uploadWhole(ctx context.Context, e *endpoint, key string, data []byte, digest string) error {
	_, err := e.PutObject(ctx, s.bucket, key, bytes.NewReader(data), int64(len(data)), digest, "", minio.PutObjectOptions{DisableContentSha256: true})
	return err
}

func (s *s3Store) uploadPart(ctx context.Context, e *endpoint, key string, data []byte, digest string) error {
	upload, err := e.NewMultipartUpload(ctx, s.bucket, key, minio.PutObjectOptions{})
	if err != nil {
		return err
	}
	options := minio.PutObjectPartOptions{DisableContentSha256: true, Md5Base64: digest}
	_, err = e.PutObjectPart(ctx, s.bucket, key, upload, 1, bytes.NewReader(data), int64(len(data)), options)
	_ = e.AbortMultipartUpload(ctx, s.bucket, key, upload) // A part that stays behind costs only space.
	return err
}

// verifyDigest fails unless an upload with the digest of other bytes is refused and leaves no object.
func (s *s3Store) verifyDigest(ctx context.Context, name string, upload uploader) error {
	err := s.do(ctx, name, s.withBucket(func(ctx context.Context, e *endpoint) error {
		return upload(ctx, e, s.prefix+name, []byte("damaged"), contentMD5([]byte("correct")))
	}))
	if reply, _ := errors.AsType[minio.ErrorResponse](err); reply.Code == badDigest {
		_, err = s.Get(ctx, name)
		if errors.Is(err, ErrNotFound) {
			return nil
		}
	}
	if err != nil {
		return err
	}
	return errors.Join(errDigestIgnored, s.Delete(ctx, name))
}
