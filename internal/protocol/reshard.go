package protocol

import (
	"github.com/parcelbright/tidewater/internal/catalog"
	"github.com/parcelbright/tidewater/internal/codec"
	"github.com/parcelbright/tidewater/internal/hlc"
	"github.com/parcelbright/tidewater/internal/transport"
)

// During a reshard, the leader of each new log asks every old log to close and to pass on what it
// remembers. These messages may be lost, delayed, reordered or repeated.

// AskFinalState asks an old log to close once its successors are ready, and to send its FinalState.
type AskFinalState struct {
	Shard catalog.ShardID
	// Shards is how many old logs there are.
	Shards int
	// Successor is the log that asks, and Successors is how many new logs there are.
	Successor  catalog.ShardID
	Successors int
	// Leader is the successor's. Forwarded says that a follower has passed the message to its own leader.
	Leader    transport.Addr
	Forwarded bool
	// Begun says that some other old log has closed, so that there is nothing to gain by waiting.
	Begun bool
	// HasMemory says that the successor is waiting only for FinalState.Fenced.
	HasMemory bool
}

// FinalState tells a new log that an old one has committed its last write.
type FinalState struct {
	Shard, Predecessor catalog.ShardID
	// Newest is a time that the old log has reached. The new log's writes must be later.
	Newest hlc.Timestamp
	// Fenced says that every gateway knows that the old log has closed, or has lost its lease on it.
	Fenced bool
	// Memory holds the old log's retry IDs and tombstones. It is empty if the successor has them already.
	Memory []byte
}

// Encode implements codec.Encoder.
func (m *AskFinalState) Encode(w *codec.Writer) {
	encodeShard(w, m.Shard)
	w.Uint(uint64(m.Shards))
	encodeShard(w, m.Successor)
	w.Uint(uint64(m.Successors))
	w.Text(string(m.Leader))
	w.Bool(m.Forwarded)
	w.Bool(m.Begun)
	w.Bool(m.HasMemory)
}

// Decode implements codec.Decoder.
func (m *AskFinalState) Decode(r *codec.Reader) {
	*m = AskFinalState{
		Shard: decodeShard(r), Shards: int(r.Uint()), Successor: decodeShard(r), Successors: int(r.Uint()),
		Leader: transport.Addr(r.Text()), Forwarded: r.Bool(),
		Begun: r.Bool(), HasMemory: r.Bool(),
	}
	if m.Successor.Index < 0 || m.Successor.Position() >= m.Successors || m.Successors > catalog.MaxShards {
		r.Fail("a successor is out of range")
	}
}

// Encode implements codec.Encoder.
func (m *FinalState) Encode(w *codec.Writer) {
	encodeShard(w, m.Shard)
	encodeShard(w, m.Predecessor)
	w.Uint64(uint64(m.Newest))
	w.Bool(m.Fenced)
	w.Bytes(m.Memory)
}

// Decode implements codec.Decoder.
func (m *FinalState) Decode(r *codec.Reader) {
	*m = FinalState{decodeShard(r), decodeShard(r), hlc.Timestamp(r.Uint64()), r.Bool(), r.Bytes()}
}
