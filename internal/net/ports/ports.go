// Package ports shares out the loopback ports of one machine, among local clusters
// and tests that know nothing of each other.
//
// Invariant: a port that was taken stays its taker's while nothing listens on it, as
// when a node starts or restarts.
package ports

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"sync"
	"syscall"
)

const (
	// PerNode is how many consecutive ports a node may use.
	PerNode = 4
	// blockPorts is enough for the default cluster and its gateways.
	blockPorts = 64
	// Blocks lie above the ports at which browsers refuse to open the console, and below
	// the range of outgoing connections, one of which could take a port that is not in use.
	// That range begins just above usualLimit unless the machine has been told otherwise.
	firstBlock, usualLimit = 10112 / blockPorts, 32000
	// fewestBlocks is the least that is worth having below the range of outgoing connections.
	fewestBlocks = 32
)

var lastBlock = sync.OnceValue(func() int {
	outgoing, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // Only Linux has it.
	return lastBlockBelow(string(outgoing))
})

// lastBlockBelow returns the end of the blocks, given the range of outgoing ports as Linux prints it.
func lastBlockBelow(outgoing string) int {
	var first int
	_, err := fmt.Sscan(outgoing, &first)
	if err != nil || first/blockPorts < firstBlock+fewestBlocks {
		return usualLimit / blockPorts
	}
	return min(first, usualLimit) / blockPorts
}

// Claims are the blocks of ports that somebody has for themselves. Others cannot tell
// that by trying the ports, so the owner listens on the first of each block. The zero
// value has none.
type Claims []net.Listener

// Claim takes the block that port is in, if nobody has it.
func (c *Claims) Claim(port int) {
	if l, err := net.Listen("tcp", Loopback(port-port%blockPorts)); err == nil {
		*c = append(*c, l)
	}
}

// Take returns the first of n consecutive ports that are free and not taken,
// claiming blocks as needed.
func (c *Claims) Take(n int, taken func(port int) bool) int {
	for i := 0; ; i++ {
		for i == len(*c) {
			if block := blockPorts * (firstBlock + rand.IntN(lastBlock()-firstBlock)); !taken(block) {
				c.Claim(block)
			}
		}
		block := (*c)[i].Addr().(*net.TCPAddr).Port
		for first := block + PerNode; first == block+PerNode || first+n <= block+blockPorts; first += PerNode {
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

// Release gives up every block.
func (c *Claims) Release() {
	for _, l := range *c {
		l.Close()
	}
	*c = nil
}

// Loopback returns the address of a port.
func Loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// canListen binds the port as a listener would, but does not listen. A socket can outlive its Close for
// a moment, as when this process is starting another, and one that listened would keep the port's taker out.
func canListen(port int) bool {
	syscall.ForkLock.RLock() // No child may inherit it for good.
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(fd)
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return false
	}
	defer syscall.Close(fd)
	return syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1) == nil &&
		syscall.Bind(fd, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}}) == nil
}
