// Package checker records what clients send to a cluster and get back, and
// checks that record against the promises in docs/guarantees.md.
//
// It was written from the promises alone. It speaks only the public protocol,
// and shares no logic with the database.
//
// Invariant: the checker is sound. It reports a violation only if no order of
// the writes, and no fate of those with unknown outcomes, explains a reply.
package checker

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"
)

// History is the record of one run. Its times are all on the recorder's
// monotonic clock, and count from Start; no node's clock is trusted.
type History struct {
	Start    time.Time
	End      time.Duration
	Gateways []string
	Calls    []*Call
	Faults   []Fault
	Episodes []*Episode `json:",omitempty"`
}

// Kind is what a call asks for.
type Kind string

// The kinds of call.
const (
	Insert Kind = "insert"
	Delete Kind = "delete"
	Repeat Kind = "repeat" // an acknowledged insert, sent again
	Get    Kind = "get"    // Keys, or else the whole range
	Count  Kind = "count"
	Exact  Kind = "exact search"
	Search Kind = "search"

	// Only an Episode has these.
	Define  Kind = "change of definition"
	Backup  Kind = "backup"
	Restore Kind = "restore"
	Ban     Kind = "ban"
	Lift    Kind = "lift"
	Edit    Kind = "edit"
	Switch  Kind = "switch of the alias"
)

// Level is a read's consistency level.
type Level string

// The levels.
const (
	Strong     Level = "strong"
	Session    Level = "session"
	Bounded    Level = "bounded"
	Eventually Level = "eventually"
	// LaterPage is any page of an iterator but its first, whose snapshot it must use.
	LaterPage Level = "iterator's"
)

// DefaultBound is the staleness that a Bounded read allows unless it says otherwise.
const DefaultBound = 2 * time.Second

// Outcome is how a call ended.
type Outcome string

// The outcomes. A failed read is always Refused.
const (
	OK      Outcome = "ok"
	Refused Outcome = "refused" // not applied, and never will be
	Unknown Outcome = "unknown" // may apply at any time after it was sent, but once at most
)

// Call is one request and its reply.
type Call struct {
	Kind Kind
	// Client names a session, whose calls never overlap. Probes have none.
	Client  int `json:",omitempty"`
	Gateway int
	Probe   bool `json:",omitempty"` // sent on a schedule, to measure gaps
	Audit   bool `json:",omitempty"` // sent after healing, to look for losses
	REST    bool `json:",omitempty"` // sent over REST, whose replies have no timestamp
	// Origin marks another part's write, whose Sent and Returned are widened by what
	// is unknown of that part's clock.
	Origin *Origin `json:",omitempty"`

	Keys     []int64       `json:",omitempty"`
	Version  int64         `json:",omitempty"` // unique to an insert, and stored in its rows; a delete may go by it
	ByFilter bool          `json:",omitempty"` // a delete that finds its keys by a filter
	From, To int64         `json:",omitempty"` // a read's range of keys; all of them if To is 0
	Sieve    Sieve         `json:",omitzero"`
	Near     Row           `json:",omitzero"` // the row whose vector a search asks for
	Band     Band          `json:",omitzero"`
	K        int           `json:",omitempty"`
	Level    Level         `json:",omitempty"`
	Bound    time.Duration `json:",omitempty"`
	Form     Form          `json:",omitempty"`
	Earlier  []int64       `json:",omitempty"` // the keys of the search's earlier pages
	cursor   string        // where a search iterator's page begins, and once it has returned, where it ends
	// Opened is when the first page of this page's iterator returned, or when a Retained page's first was sent.
	Opened time.Duration `json:",omitempty"`

	// Only the calls of an Episode have these.
	Collection string     `json:",omitempty"`
	Definition Definition `json:",omitempty"` // what the collection is after the call
	SDK        SDK        `json:",omitempty"` // the stock client that made the call, with its retries
	Resent     bool       `json:",omitempty"` // it repeats a call that succeeded, but whose reply was lost
	Relisting  bool       `json:",omitempty"` // a new insert of the very rows that were just taken down
	Field      string     `json:",omitempty"` // that an edit sets to its Version, or that a read also asks for
	Written    []int64    `json:",omitempty"` // the keys that an edit's reply lists

	Sent, Returned time.Duration
	Outcome        Outcome
	Error          string `json:",omitempty"`
	Code           int32  `json:",omitempty"` // of the reply's Status
	Timestamp      uint64 `json:",omitempty"` // of the write, or the read's snapshot
	Rows           []Row  `json:",omitempty"`
	Count          int64  `json:",omitempty"`
}

// Origin is the part that made a call, and the call's times on that part's clock.
type Origin struct {
	Part           int
	Sent, Returned time.Duration
}

// Sieve is a filter on the version, which makes a row pass or not as it is
// replaced. The zero value passes everything.
type Sieve struct{ Modulus, Remainder int64 }

// Band is the scores that a range search admits: From or more, and less than To
// unless that is 0. The zero value admits all.
type Band struct{ From, To float32 }

// Row is a row in a reply.
type Row struct {
	Key     int64
	Version int64   `json:",omitempty"` // 0 if the read did not ask for it
	Score   float32 `json:",omitempty"`
	Garbled bool    `json:",omitempty"` // it came with a vector other than its version's
	// Edited has its value in each of editedFields, or zero.
	Edited [len(editedFields)]int64 `json:",omitzero"`
}

// Fault is something done to the cluster, with what it entitles us to expect.
type Fault struct {
	Name string
	// It began at From, was fully in force from Struck until Healed, and every
	// node was ready again by Until.
	From, Struck, Healed, Until time.Duration
	// Gateways lists those that were themselves hit. Their gaps do not count.
	Gateways []int `json:",omitempty"`
	// Single says that one node was killed, paused or cut off (promise 9).
	Single bool `json:",omitempty"`
	// NoMajority says that no shard had a majority (promise 5).
	NoMajority bool `json:",omitempty"`
	// SyncTime is the least time that a majority needed to sync a write (promise 1).
	SyncTime time.Duration `json:",omitempty"`
	// BadDisk says that a node came back with an old, empty or damaged disk (promise 10).
	BadDisk bool `json:",omitempty"`
}

func (c *Call) isWrite() bool { return c.Kind == Insert || c.Kind == Delete }
func (c *Call) isRead() bool {
	return c.Kind == Get || c.Kind == Count || c.Kind == Exact || c.Kind == Search
}

// hasTimestamp reports whether a successful write's reply gives its timestamp.
func (c *Call) hasTimestamp() bool { return !c.REST && c.Definition == "" }

func (c *Call) String() string {
	what := string(c.Kind)
	switch {
	case c.Bound != 0:
		what = fmt.Sprintf("%s (%v) %s", c.Level, c.Bound, what)
	case c.isRead():
		what = fmt.Sprintf("%s %s", c.Level, what)
	case c.Version != 0:
		what = fmt.Sprintf("%s v%d", what, c.Version)
	}
	if c.Sieve.Modulus != 0 {
		what += " where " + c.filter()
	}
	if c.Band != (Band{}) {
		what += fmt.Sprintf(" scoring in [%g, %g)", c.Band.From, c.Band.To)
	}
	if c.Form != "" {
		what += ", " + string(c.Form)
	}
	if c.REST {
		what += " over REST"
	}
	if c.Collection != "" {
		what += " in " + c.Collection
	}
	if c.Definition != "" {
		what += ", leaving it " + string(c.Definition)
	}
	if c.SDK != "" {
		what += " by " + string(c.SDK)
	}
	return fmt.Sprintf("%s [client %d, gateway %d, %.4fs to %.4fs, %s, ts %d.%d]", what, c.Client, c.Gateway+1,
		c.Sent.Seconds(), c.Returned.Seconds(), c.Outcome, c.Timestamp>>18, c.Timestamp&(1<<18-1))
}

// Save writes the history as compressed JSON.
func (h *History) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	zip := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(zip).Encode(h), zip.Close(), file.Close())
}

// Load reads what Save wrote.
func Load(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	zip, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	h := new(History)
	return h, json.NewDecoder(zip).Decode(h)
}
