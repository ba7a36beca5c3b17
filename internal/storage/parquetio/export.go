package parquetio

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"github.com/parcelbright/tidewater/internal/base/hlc"
)

// ourWriter begins the footer's name for the program that wrote the file, in the exports and backups of every release.
const ourWriter = "github.com/parquet-go/parquet-go"

// readExport reads what the file's metadata says of the collection that it came from.
func (f *File) readExport() error {
	v, found := f.file.Lookup(versionKey)
	if !found {
		return nil
	}
	if v != version && v != firstVersion {
		return fmt.Errorf("the file has version %s, and this program reads only up to %s", v, version)
	}
	f.hasExportColumns = true
	if f.isRewritten() {
		return nil
	}
	if text, dated := f.file.Lookup(timeKey); dated {
		at, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return fmt.Errorf("the export's time is damaged: %w", err)
		}
		f.Snapshot.Time = hlc.Timestamp(at)
		f.Snapshot.Cluster, _ = f.file.Lookup(clusterKey)
	}
	text, _ := f.file.Lookup(collectionKey)
	return json.Unmarshal([]byte(text), &f.Collection)
}

// isRewritten reports whether another program has made the file from an export, or has appended to one.
// Such programs copy the metadata, whose time and definition then say nothing of the rows.
func (f *File) isRewritten() bool {
	rows, counted := f.file.Lookup(rowsKey)
	return !strings.HasPrefix(f.file.Metadata().CreatedBy, ourWriter) || counted && rows != strconv.FormatInt(f.file.NumRows(), 10)
}
