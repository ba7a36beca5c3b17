package blob

import (
	"errors"
	"net/http"
	"strings"
	"syscall"

	"github.com/minio/minio-go/v7"
)

// IsFull reports whether the store has said that it has no room for a put.
func IsFull(err error) bool {
	reply, _ := errors.AsType[minio.ErrorResponse](err)
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) ||
		reply.StatusCode == http.StatusInsufficientStorage || strings.HasSuffix(reply.Code, "QuotaExceeded")
}
