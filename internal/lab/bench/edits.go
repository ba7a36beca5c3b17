package bench

import (
	"context"
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/proto"
)

// editedField is what edits change. No search filters by it, so every field that one does
// stays a function of its row's number, and the ledger need keep nothing of an edit.
const editedField = "stock"

// popularEditShare of the edited listings are Zipf-popular, and so are often edited at once. The rest are drawn evenly.
const popularEditShare = 0.5

// MarketEditsPerQuery gives 20,000 edited rows a second at the full load of 25,000 queries.
const MarketEditsPerQuery = 0.8

// editedRows returns how many rows are edited each second.
func (l Load) editedRows() float64 { return l.EditRate + l.EditsPerQuery*l.Rate }

// wrongEdit is a finding.
const wrongEdit = "edit that skipped a live row, or wrote a deleted one"

// addEditedField gives the collection editedField, unless it has it.
func (d *driver) addEditedField(ctx context.Context) error {
	field, err := proto.Marshal(&schemapb.FieldSchema{Name: editedField, DataType: schemapb.DataType_Int64, Nullable: true})
	if err != nil {
		return err
	}
	err = failure(d.stub().AddCollectionField(ctx, &milvuspb.AddCollectionFieldRequest{CollectionName: d.config.Collection, Schema: field}))
	described, _ := d.stub().DescribeCollection(ctx, &milvuspb.DescribeCollectionRequest{CollectionName: d.config.Collection})
	if slices.ContainsFunc(described.GetSchema().GetFields(), func(f *schemapb.FieldSchema) bool { return f.Name == editedField }) {
		return nil // An earlier run, or another part, may have added it.
	}
	return err
}

// planEdit chooses the IDs of an edit. Unlike other writes, it may overlap any other write of them.
func (s *schedule) planEdit(c *call) {
	for range rowsPerCall {
		if s.random.Float64() < popularEditShare {
			c.rows = append(c.rows, s.popularID())
		} else {
			c.rows = append(c.rows, s.anyID())
		}
	}
}

// edit sends a partial update, and checks which rows it says that it wrote.
func (r *run) edit(ctx context.Context, c call) {
	keys := make([]int64, len(c.rows))
	for i, id := range c.rows {
		keys[i] = r.part.key(id)
	}
	during := horizon{ackedBefore: r.now()}
	reply, err := r.driver.stub().Upsert(r.driver.atMostOnce(ctx), &milvuspb.UpsertRequest{
		CollectionName: r.config.Collection, NumRows: uint32(len(keys)), PartialUpdate: true,
		FieldsData: []*schemapb.FieldData{integers(idField, keys), integers(editedField, slices.Repeat([]int64{int64(c.due)}, len(keys)))},
	})
	timestamp, err := written(reply, err)
	r.record(c, err)
	if err != nil {
		return
	}
	during.replied = r.now()
	r.acked.raise(during.replied, timestamp)
	r.tokens[c.session].raise(timestamp)
	for i, id := range c.rows {
		if !r.ledger.isID(int64(id)) {
			continue
		}
		last, wrote := r.ledger.latest(id), slices.Contains(reply.GetIDs().GetIntId().GetData(), keys[i])
		deleted := r.ledger.owes(during, r.ledger.end(last))
		if wrote && deleted || !wrote && r.ledger.surelyListed(during, id) {
			r.findings.add(wrongEdit, "at %.3fs, ID %d was written: %v", c.due.Seconds(), keys[i], wrote)
		}
	}
}

func (t trial) edits() (Verdict, string) {
	if t.Window.Latencies.Edits.Count == 0 {
		return "", ""
	}
	return within(t.Window.Latencies.Edits, milliseconds(writeLimit))
}
