package blob

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"
)

// One request moves 30 to 90 MB/s, from Amazon as from SeaweedFS, however idle
// both ends are. So a large transfer goes as several, through any endpoints.
const (
	partBytes   = 8 << 20
	partsAtOnce = 8
	// abortPatience is for clearing up after a put that failed or was cancelled.
	abortPatience = 5 * time.Second
)

// inParts calls transfer for each part of data, several at once.
func inParts(ctx context.Context, data []byte, transfer func(ctx context.Context, i int, part []byte) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(partsAtOnce)
	for i, part := range slices.Collect(slices.Chunk(data, partBytes)) {
		group.Go(func() error { return transfer(ctx, i, part) })
	}
	return group.Wait()
}

// putInParts is Put as a multipart upload. The object appears whole or not at
// all, at the last step, which is the one that is conditional.
func (s *s3Store) putInParts(ctx context.Context, name string, data []byte, ifAbsent minio.PutObjectOptions) (err error) {
	for range s3Attempts {
		err = s.uploadParts(ctx, name, data, ifAbsent)
		if !errors.Is(err, errUploadConflict) {
			break
		}
	}
	return err
}

// errUploadConflict means that an upload stored nothing and can no longer be completed, so it must begin again.
var errUploadConflict = errors.New("the multipart upload conflicted with another request")

// uploadParts makes one multipart upload, and aborts it if it fails.
func (s *s3Store) uploadParts(ctx context.Context, name string, data []byte, ifAbsent minio.PutObjectOptions) (err error) {
	key, upload := s.prefix+name, ""
	if err := s.do(ctx, name, s.withBucket(func(ctx context.Context, c *endpoint) (err error) {
		upload, err = c.NewMultipartUpload(ctx, s.bucket, key, minio.PutObjectOptions{})
		return err
	})); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortPatience)
			defer cancel()
			// Parts that stay behind cost only space.
			_ = s.do(ctx, name, func(ctx context.Context, c *endpoint) error {
				return c.AbortMultipartUpload(ctx, s.bucket, key, upload)
			})
		}
	}()
	parts := make([]minio.CompletePart, (len(data)+partBytes-1)/partBytes)
	if err := inParts(ctx, data, func(ctx context.Context, i int, part []byte) error {
		return s.do(ctx, name, func(ctx context.Context, c *endpoint) error {
			options := minio.PutObjectPartOptions{DisableContentSha256: true, Md5Base64: contentMD5(part)}
			stored, err := c.PutObjectPart(ctx, s.bucket, key, upload, i+1, partBody(ctx, part, min(len(data)/partBytes, partsAtOnce)), int64(len(part)), options)
			parts[i] = minio.CompletePart{PartNumber: i + 1, ETag: stored.ETag}
			return err
		})
	}); err != nil {
		return err
	}
	return s.do(ctx, name, func(ctx context.Context, c *endpoint) error {
		_, err := c.CompleteMultipartUpload(ctx, s.bucket, key, upload, parts, ifAbsent)
		if isConflict(minio.ToErrorResponse(err)) {
			return errUploadConflict
		}
		if err != nil {
			return err
		}
		return s.identify(ctx, c)
	})
}
