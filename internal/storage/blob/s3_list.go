package blob

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/parcelbright/tidewater/internal/base/wait"
)

// A page that follows others is asked for again, each pagePause, until pagePatience has passed.
// A listing of minutes would otherwise never end on a store that fails for a moment in each.
const pagePause, pagePatience = 500 * time.Millisecond, 15 * time.Second

// List gives each page attempts of its own, since S3 throttles single requests.
func (s *s3Store) List(ctx context.Context, folder string) (objects []Object, err error) {
	if err := checkFolder(folder); err != nil {
		return nil, err
	}
	action := fmt.Sprintf("listing s3://%s/%s", s.bucket, s.prefix+folder)
	for token, more := "", true; more && err == nil; {
		var page minio.ListBucketV2Result
		for began := time.Now(); ; {
			err = s.do(reading(ctx), action, func(ctx context.Context, e *endpoint) (err error) {
				page, err = e.listPage(ctx, s.bucket, s.prefix+folder, token)
				return err
			})
			if err == nil || token == "" || errors.Is(err, ErrNotFound) || time.Since(began) > pagePatience || wait.Sleep(ctx, pagePause) != nil {
				break
			}
		}
		for _, o := range page.Contents {
			if !strings.HasSuffix(o.Key, "/") { // some servers list empty folders
				objects = append(objects, Object{strings.TrimPrefix(o.Key, s.prefix), o.Size})
			}
		}
		token, more = page.NextContinuationToken, page.IsTruncated
	}
	if errors.Is(err, errNoBucket) && s.mustExist {
		return nil, fmt.Errorf("there is no bucket %q; check its name, or create it first", s.bucket)
	}
	if errors.Is(err, ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	slices.SortFunc(objects, byName)
	return objects, nil
}

// listPage needs a client of its own. The library's call for one page takes no context, and its iterator hides the tokens.
func (e *endpoint) listPage(ctx context.Context, bucket, prefix, token string) (minio.ListBucketV2Result, error) {
	options := e.options
	options.Transport = withContext{ctx, e}
	client, err := minio.NewCore(e.host, &options)
	if err != nil {
		return minio.ListBucketV2Result{}, err
	}
	return client.ListObjectsV2(bucket, prefix, "", token, "", 0)
}

// withContext gives a transport's requests a context.
type withContext struct {
	ctx       context.Context
	transport http.RoundTripper
}

func (w withContext) RoundTrip(request *http.Request) (*http.Response, error) {
	return w.transport.RoundTrip(request.WithContext(w.ctx))
}
