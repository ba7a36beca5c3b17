package blob

import (
	"context"
	"crypto/md5"
	"encoding/base64"
)

type checksumKey struct{}

// WithChecksum has a Put to S3 send a digest, so that it fails if the bytes change on
// the way. That costs about 2 ms a megabyte, and is for files that nobody reads back.
func WithChecksum(ctx context.Context) context.Context {
	return context.WithValue(ctx, checksumKey{}, true)
}

// checksum returns a Content-MD5, or "" if none is wanted.
func checksum(ctx context.Context, data []byte) string {
	if ctx.Value(checksumKey{}) == nil {
		return ""
	}
	sum := md5.Sum(data)
	return base64.StdEncoding.EncodeToString(sum[:])
}
