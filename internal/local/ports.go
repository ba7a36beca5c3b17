package local

import (
	"math/rand/v2"
	"net"
)

const (
	// portsPerNode is how many consecutive ports a node may use.
	portsPerNode = 4
	// blockPorts is enough for the default cluster and its gateways.
	blockPorts = 64
	// Blocks lie below the range of outgoing connections, one of which could
	// otherwise take the port of a node that is restarting.
	firstBlock, lastBlock = 2048 / blockPorts, 32000 / blockPorts
)

// claims are the blocks of ports that a cluster has for itself. A port is free
// while its node starts or restarts, so clusters cannot tell each other's by
// trying them. Instead each listens on the first port of its blocks.
type claims []net.Listener

// claim takes the block that begins at port, if nobody has it.
func (c *claims) claim(port int) {
	if l, err := net.Listen("tcp", loopback(port)); err == nil {
		*c = append(*c, l)
	}
}

// take returns the first of n consecutive free ports, claiming blocks as needed.
func (c *claims) take(n int, taken func(port int) bool) int {
	for i := 0; ; i++ {
		for i == len(*c) {
			if block := blockPorts * (firstBlock + rand.IntN(lastBlock-firstBlock)); !taken(block) {
				c.claim(block)
			}
		}
		block := (*c)[i].Addr().(*net.TCPAddr).Port
		for first := block + portsPerNode; first == block+portsPerNode || first+n <= block+blockPorts; first += portsPerNode {
			free := 0
			for free < n && !taken(first+free) && canListen(first+free) {
				free++
			}
			if free == n {
				return first
			}
		}
	}
}

func (c *claims) release() {
	for _, l := range *c {
		l.Close()
	}
	*c = nil
}

func canListen(port int) bool {
	l, err := net.Listen("tcp", loopback(port))
	return err == nil && l.Close() == nil
}
