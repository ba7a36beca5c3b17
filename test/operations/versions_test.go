package operations

import (
	"encoding/binary"
	"hash/crc32"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/parcelbright/tidewater/internal/api/admin"
	"github.com/parcelbright/tidewater/internal/storage/blob"
	"github.com/parcelbright/tidewater/internal/storage/catalog"
	"github.com/parcelbright/tidewater/internal/storage/segment"
	"github.com/parcelbright/tidewater/internal/storage/view"
)

// The formats that are private to one package are tested there: docs/reference/formats.md lists them.
func TestFilesOfAnUnknownVersionAreRefusedByName(t *testing.T) {
	ctx, store := t.Context(), blob.NewMemory()
	refused := func(_ any, err error) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), " 9, and this") {
			t.Errorf("got %v, which should name version 9", err)
		}
	}
	check := (&site{t: t}).check
	summed := func(b []byte) []byte {
		return binary.LittleEndian.AppendUint32(b, crc32.Checksum(b, crc32.MakeTable(crc32.Castagnoli)))
	}
	for _, kind := range "SBD" {
		check(store.Put(ctx, string(kind), summed([]byte("TIDE"+string(kind)+"\x09\x00\x00\x01\x00\x00\x00"))))
	}
	refused(segment.ReadSeal(ctx, store, "S"))
	refused(segment.OpenBase(ctx, store, "B"))
	_, _, err := segment.MergeDeltas(ctx, store, nil, []view.Delta{{File: "D"}})
	refused(nil, err)

	check(blob.NewLedger(store, "catalog/").Publish(ctx, 1, []byte(`{"Format": 9}`)))
	refused(catalog.NewLedger(store).Latest(ctx))
	check(blob.NewLedger(store, catalog.ID(1).Folder()+"views/").Publish(ctx, 1, []byte(`{"Version": 9}`)))
	refused(view.Latest(ctx, store, 1))

	records, err := store.List(ctx, "catalog/")
	check(err)
	check(store.Delete(ctx, records[0].Name))
	check(store.Put(ctx, records[0].Name, summed([]byte("\x09\x01\x00\x00\x00\x00\x00\x00\x00"))))
	refused(blob.NewLedger(store, "catalog/").Get(ctx, 1))
}

func TestACommandOfAnUnknownVersionIsRefused(t *testing.T) {
	reply := httptest.NewRecorder()
	(&admin.Server{}).Handler().ServeHTTP(reply, httptest.NewRequest(http.MethodPost, "/admin/v2/drain", nil))
	if reply.Code == http.StatusOK || !strings.Contains(reply.Body.String(), "version v1") {
		t.Error(reply.Body)
	}
}
