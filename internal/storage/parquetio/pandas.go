package parquetio

import (
	"encoding/json"
	"math"

	"github.com/parquet-go/parquet-go"
)

// rangeIndex is an index of evenly spaced integers, which pandas saves in the file's metadata and not as a column.
// A frame has one after set_index("id"), if its IDs are consecutive.
type rangeIndex struct {
	Kind, Name        string
	Start, Stop, Step int64
}

// namedRangeIndex returns the file's range index, if it has a name. As pandas does, it passes over
// one of another length than the file's, which was inherited from some other table.
func namedRangeIndex(file *parquet.File) (index rangeIndex, found bool) {
	var frame struct {
		Indexes []rangeIndex `json:"index_columns"`
	}
	text, _ := file.Lookup("pandas")
	if json.Unmarshal([]byte(text), &frame) != nil || len(frame.Indexes) != 1 { // An index that is a column is listed as a string.
		return index, false
	}
	index = frame.Indexes[0]
	rows := math.Ceil(float64(index.Stop-index.Start) / float64(index.Step))
	return index, index.Kind == "range" && index.Name != "" && rows == float64(file.NumRows())
}
