package transport

// Traffic between the roles of one node uses no socket. One conn for each lane serves as
// both ends, so calls are bounded, cancelled and failed at shutdown as any others are.
//
// A call runs its handler on the caller's goroutine, and a reply runs the callback on the
// replier's. Neither may block, so this saves two hand-offs and delays nobody. A call can
// therefore overtake an earlier message on its lane.
//
// Messages go through the queue and a goroutine instead. The state machines send them while
// holding locks, and a handler that answered at once would need the sender's lock.

// local reports whether both ends of c are in this process.
func (c *conn) local() bool { return c.peer == c.network.self }

// runLocal delivers a local connection's messages, in order, until the network closes.
func (c *conn) runLocal() {
	defer c.refuse(errClosed)
	var batch []byte
	for {
		select {
		case <-c.network.ctx.Done():
			return
		case <-c.wake:
		}
		batch = c.takeQueue(batch)
		for rest := batch; len(rest) > 0; {
			var f frame
			f, rest = cutFrame(rest)
			c.network.handle(f.kind, Request{From: c.peer, Body: f.body, conn: c})
		}
		if cap(batch) > keptBuffer {
			batch = nil
		}
	}
}
