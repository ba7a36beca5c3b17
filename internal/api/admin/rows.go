package admin

import (
	"context"
	"io"
	"net/http"
	"strconv"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/data/schema"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
)

// rowsHeader gives the length of the encoded rows with which a request's body begins, before its JSON.
// As base64 within the JSON, they cost a gateway five times as much as writing them does.
const rowsHeader = "Tidewater-Rows-Length"

// attachedRows is embedded in a request that may carry rows.
type attachedRows struct{ encoded []byte }

func attach(rows *schema.Rows) attachedRows {
	w := codec.Writer{Buf: make([]byte, 0, rows.Size())}
	rows.Encode(&w)
	return attachedRows{w.Buf}
}

func (a attachedRows) attachment() []byte { return a.encoded }

type rowsKey struct{}

// detachRows moves a request's rows from its body to its context.
func detachRows(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		length, _ := strconv.Atoi(r.Header.Get(rowsHeader))
		if length < 0 || length > maxRequest {
			http.Error(w, "the batch of rows is too large", http.StatusRequestEntityTooLarge)
			return
		}
		encoded := make([]byte, length)
		if _, err := io.ReadFull(r.Body, encoded); err != nil {
			http.Error(w, "the rows broke off: "+err.Error(), http.StatusBadRequest)
			return
		}
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), rowsKey{}, encoded)))
	})
}

// rowsOf returns the rows that a request has for a collection.
func rowsOf(ctx context.Context, def *catalog.Collection) (rows schema.Rows, _ error) {
	encoded, _ := ctx.Value(rowsKey{}).([]byte)
	if codec.UnmarshalInPlace(encoded, &rows) != nil || rows.Dim() != def.Schema.Dim {
		return rows, failure.Invalid.Errorf("these are not rows of collection %q", def.Name)
	}
	return rows, nil
}
