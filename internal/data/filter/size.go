package filter

// Size returns roughly how many bytes e takes when encoded.
func (e *Expr) Size() int {
	if e == nil {
		return 0
	}
	return e.root.size()
}

func (n *node) size() int {
	size := 4
	for i := range n.values {
		size += 10 + len(n.values[i].Bytes)
	}
	for i := range n.args {
		size += n.args[i].size()
	}
	return size
}

// Work returns about the most passes that Match makes over the bytes of a row.
func (e *Expr) Work() int {
	if e == nil {
		return 0
	}
	return e.root.work()
}

func (n *node) work() int {
	work := 1
	switch n.op {
	case opLike:
		work += len(n.values[0].Bytes)
	case opTextMatch:
		work += textByteWork
	case opPhraseMatch:
		work += textByteWork + len(n.values[1].Bytes)
	case opPath, opContainsAll:
		work += len(n.values)
	}
	for i := range n.args {
		work += n.args[i].work()
	}
	return work
}
