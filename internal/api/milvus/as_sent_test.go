package milvus

import "testing"

func TestAFingerprintOutlastsChangesOfDefinition(t *testing.T) {
	for _, call := range [][2]string{
		{"entities/upsert", `{@"data": [{"id": 1, "vector": [1, 2], "stock": 3, "ends": "2090-01-01T12:00:00"}]}`},
		{"entities/delete", `{@"filter": "stock < 3"}`},
		{"entities/delete", `{@"filter": "ends < ISO '2090-01-01T12:00:00'"}`},
		{"entities/delete", `{@"filter": "id in [1]", "partitionName": "_default"}`},
	} {
		g, s := newStub(t)
		g.hits = oneHit(`{"stock":1}`)
		mustPost(t, s, "collections/fields/add", `{@"schema": {"fieldName": "ends", "dataType": "Timestamptz", "nullable": true}}`)
		mustPost(t, s, call[0], call[1])
		first := g.mutation.Retry.Fingerprint
		for _, change := range [][2]string{
			{"collections/fields/add", `{@"schema": {"fieldName": "stock", "dataType": "Int64", "nullable": true}}`},
			{"collections/alter_properties", `{@"properties": {"timezone": "Asia/Tokyo"}}`},
			{"partitions/create", `{@"partitionName": "sale"}`},
			{"collections/alter_properties", `{@"properties": {"collection.ttl.seconds": 60}}`},
			{"collections/alter_properties", `{@"properties": {"tidewater.deletes_are_bans": true}}`},
		} {
			mustPost(t, s, change[0], change[1])
			mustPost(t, s, call[0], call[1])
			if again := g.mutation.Retry.Fingerprint; again != first || again == 0 {
				t.Errorf("%v has the fingerprint %d, and %d after %v", call, first, again, change)
			}
		}
	}
}
