package querylog

import (
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Kind groups the calls whose times are comparable.
type Kind uint8

// The kinds. A read's kind is its level, and an upsert counts as an insert.
const (
	Strong Kind = iota
	Session
	Bounded
	Eventually
	Insert
	Delete
	kinds
)

// IsRead reports whether the kind is a level.
func (k Kind) IsRead() bool { return k < Insert }

var kindNames = [kinds]string{"strong", "session", "bounded", "eventually", "insert", "delete"}

// StageID names a stage, or a part of one. docs/operate/monitoring.md says what each covers.
type StageID uint8

// The stages are in the order in which a call passes them, and the parts of each follow it.
const (
	Request StageID = iota
	Queue
	QueryNodes
	Network
	NodeQueue
	NodeWork
	Hedged
	Snapshot
	Probe
	Grant
	Replication
	ReadReplica
	Held
	Commit
	OtherReplicas
	Forwarded
	RestOfRead
	Reply
	stageIDs
)

var stageTable = [stageIDs]struct {
	name string
	part bool // of the last stage before it
}{
	Request: {name: "request"}, Queue: {name: "queue"},
	QueryNodes: {name: "query nodes"}, Network: {"network", true}, NodeQueue: {"queue", true}, NodeWork: {"work", true}, Hedged: {"hedged", true},
	Snapshot: {name: "snapshot"}, Probe: {"probe", true}, Grant: {"grant", true}, Replication: {"replication", true},
	ReadReplica: {name: "read replica"}, Held: {name: "held"}, Commit: {name: "commit"}, OtherReplicas: {name: "other replicas"},
	Forwarded: {name: "forwarded"}, RestOfRead: {name: "rest of the read"}, Reply: {name: "reply"},
}

// Times divides the time of one call.
type Times struct {
	Kind   Kind
	Total  time.Duration
	Stages [stageIDs]time.Duration
	// QueryNode is the one that the call waited for longest. Leader and Shard are likewise for a snapshot or a write.
	QueryNode, Leader, Shard string
}

// waitedFor returns the node and the shard that held up a stage, either of which may be empty.
func (t *Times) waitedFor(id StageID) (node, shard string) {
	switch id {
	case QueryNodes:
		return t.QueryNode, ""
	case Snapshot, Held, Commit, OtherReplicas:
		return t.Leader, t.Shard
	}
	return "", ""
}

// longest returns the stage that took most of the time.
func (t *Times) longest() (longest StageID) {
	for id := range stageIDs {
		if !stageTable[id].part && t.Stages[id] > t.Stages[longest] {
			longest = id
		}
	}
	return longest
}

// list leaves out the stages that took no time, with their parts.
func (t *Times) list() (stages []Stage) {
	listed := false // the last stage was
	for id := range stageIDs {
		stage := Stage{Name: stageTable[id].name, Ms: Milliseconds(t.Stages[id])}
		if !stageTable[id].part {
			listed = stage.Ms > 0
			if listed {
				stage.Node, stage.Shard = t.waitedFor(id)
				stages = append(stages, stage)
			}
		} else if listed && stage.Ms > 0 {
			whole := &stages[len(stages)-1]
			whole.Parts = append(whole.Parts, stage)
		}
	}
	return stages
}

// bandEdges divide calls by their total time. They are closest around the targets for a p99, of which one is 80 ms.
var bandEdges = [...]time.Duration{
	2500 * time.Microsecond, 5 * time.Millisecond, 10 * time.Millisecond, 20 * time.Millisecond, 30 * time.Millisecond, 40 * time.Millisecond,
	60 * time.Millisecond, 80 * time.Millisecond, 120 * time.Millisecond, 160 * time.Millisecond, 320 * time.Millisecond, 1280 * time.Millisecond,
}

// band adds up the calls of one kind that took about as long as each other.
type band struct {
	calls, total atomic.Int64
	stages       [stageIDs]atomic.Int64
}

// breakdown is a histogram of calls' times whose every bucket is divided by stage. A histogram for each
// stage could not say what the slowest calls spent their time on, since percentiles do not add up.
type breakdown [kinds][len(bandEdges) + 1]band

var (
	callSeconds  = prometheus.NewDesc("tidewater_call_seconds", "Time to answer a read, by its level, or a write.", []string{"kind"}, nil)
	stageSeconds = prometheus.NewDesc("tidewater_call_stage_seconds_total",
		"Time that the calls in one bucket of tidewater_call_seconds, and no lower one, spent in a stage or in a part of it.",
		[]string{"kind", "bucket", "stage", "part"}, nil)
)

func (b *breakdown) add(t *Times) {
	i, _ := slices.BinarySearch(bandEdges[:], t.Total)
	band := &b[t.Kind][i]
	band.calls.Add(1)
	band.total.Add(int64(t.Total))
	for id := range stageIDs {
		if d := t.Stages[id]; d > 0 {
			band.stages[id].Add(int64(d))
		}
	}
}

// Describe implements prometheus.Collector.
func (*breakdown) Describe(descs chan<- *prometheus.Desc) {
	descs <- callSeconds
	descs <- stageSeconds
}

// Collect implements prometheus.Collector. It leaves out whatever has not occurred.
func (b *breakdown) Collect(out chan<- prometheus.Metric) {
	for kind := range kinds {
		calls, total, buckets := uint64(0), 0.0, map[float64]uint64{}
		for i := range b[kind] {
			band, label := &b[kind][i], "+Inf"
			calls += uint64(band.calls.Load())
			total += time.Duration(band.total.Load()).Seconds()
			if i < len(bandEdges) {
				edge := bandEdges[i].Seconds()
				buckets[edge], label = calls, strconv.FormatFloat(edge, 'g', -1, 64)
			}
			band.collect(out, kindNames[kind], label)
		}
		if calls > 0 {
			out <- prometheus.MustNewConstHistogram(callSeconds, calls, total, buckets, kindNames[kind])
		}
	}
}

func (b *band) collect(out chan<- prometheus.Metric, kind, bucket string) {
	stage := ""
	for id, row := range stageTable {
		part := row.name
		if !row.part {
			stage, part = row.name, ""
		}
		if spent := time.Duration(b.stages[id].Load()); spent > 0 {
			out <- prometheus.MustNewConstMetric(stageSeconds, prometheus.CounterValue, spent.Seconds(), kind, bucket, stage, part)
		}
	}
}
