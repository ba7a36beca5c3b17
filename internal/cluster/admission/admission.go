// Package admission decides which calls a node takes on, in what order they run, and which it
// refuses. Every limit that can refuse a call is defined here. The roles only say what kind of
// work a call is.
//
// # Policy
//
// Work is ranked, and a node that is short of something takes it from the lowest rank first.
//
//  1. The log, barriers and replication streams are never limited or queued here. Deletes by key have a memory
//     budget that nothing else can use, and only a flood of deletes has any refused.
//  2. Ordinary searches and inserts run at once until the node is overloaded. The excess is then
//     refused as early as possible, and the newest go first, so that those answered are still fast.
//  3. Scans, exact searches, costly filters and bulk inserts get a bounded share, in order of
//     arrival. They wait rather than fail, and can never take the places of rank 2.
//
// Package cpu applies the same ranking to work that is already running.
//
// # Mechanisms
//
// There is one mechanism for each resource that can run out.
//
//	Resource                      Mechanism  Applied                     When it is exhausted
//	The gateway's processors      [Limiter]  before a call is decoded    calls are refused, inserts rationed
//	The gateway's memory          [Budget]   as a call's bytes arrive    stalled calls are evicted, then new ones refused
//	Query nodes' processors, and  [Queue]    before a read is sent, and  reads wait, and are refused if the queue
//	the share of slow reads                  again if it proves slow     is full or they wait too long
//
// Whatever else runs short, a host's cores included, shows as a queue that keeps growing. A [DelayLimit] then has
// the excess of searches, or of one collection's small writes, refused at once.
//
// While the Limiter is refusing reads, those that it lets in also start a few at a time, so that rank 1 does
// not wait behind them for a processor.
//
// A stateless gateway's searches use the processors of read replicas on other nodes, so a [ReplicaLimit]
// does for those what the Limiter does for its own.
//
// Reads that have failed and are to be tried again take turns in a [RetryQueue], so that an outage of
// the query nodes does not become an overload of the gateway.
//
// Each of those limits lets in a caller that has less than its share, by weight. Well before any is reached, [Shares]
// paces one caller's batches of searches while others are reading. [Quotas] refuses what exceeds the rates that an operator has set.
//
// A query node also bounds its inbox, with [InboxSize] and [CheckInboxWait]. Each gateway keeps its
// searches within what the query nodes can answer, so that bound acts only if a node has stalled.
//
// Every refusal is a failure.Overloaded, which stock clients retry, and precedes any effect of the
// call. Backpressure on inserts from the log's backlog and disks is a decision of package shard.
package admission
