//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
)

// The rig's own namespace is a router, which holds the benchmark and the store. Each node is at the far end of a veth pair.
const (
	routerHost = "10.61.0.1"
	// mtu is large, as on a cloud's network, since small packets would spend the few cores on forwarding.
	mtu = "60000"
	// isolatedProcess is the name under which the rig runs itself in new namespaces.
	isolatedProcess = "rig-isolated"
)

// runIsolated runs this program again as the first process of new namespaces, and returns its exit code.
// The kernel ends every process in them when that one ends, and frees the links and the nodes' disks.
func runIsolated(ctx context.Context) int {
	cmd := exec.CommandContext(ctx, "/proc/self/exe", os.Args[1:]...)
	cmd.Args[0], cmd.Stdout, cmd.Stderr = isolatedProcess, os.Stdout, os.Stderr
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET | syscall.CLONE_NEWNS | syscall.CLONE_NEWPID,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		Pdeathsig:   syscall.SIGKILL,
	}
	if err := cmd.Run(); cmd.ProcessState == nil {
		fmt.Fprintln(os.Stderr, "rig: cannot make user, network, mount and process namespaces:", err)
	}
	return cmd.ProcessState.ExitCode()
}

// setUpRouter prepares the namespaces that runIsolated made.
func setUpRouter() error {
	if os.Getpid() != 1 {
		return errors.New("refusing to change a network that the rig did not make")
	}
	return errors.Join(
		syscall.Mount("", "/", "", syscall.MS_REC|syscall.MS_PRIVATE, ""),
		syscall.Mount("proc", "/proc", "proc", syscall.MS_NOSUID|syscall.MS_NODEV|syscall.MS_NOEXEC, ""),
		syscall.Mount("tmpfs", "/run", "tmpfs", 0, ""), // for the names of the nodes' namespaces
		os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0),
		// A delayed packet comes back in on a device other than its sender's.
		os.WriteFile("/proc/sys/net/ipv4/conf/all/rp_filter", []byte("0"), 0),
		os.WriteFile("/proc/sys/net/ipv4/conf/default/rp_filter", []byte("0"), 0),
		// The kernel forwards no packet that it has already matched with a socket.
		os.WriteFile("/proc/sys/net/ipv4/ip_early_demux", []byte("0"), 0),
		batch(nil, "ip", "link set lo up", "addr add "+routerHost+"/32 dev lo",
			// The rule for local addresses moves down, so that packets for the router itself can be delayed too.
			"rule add pref 100 lookup local", "rule del pref 0"),
	)
}

// batch gives ip or tc some commands, in a node's namespace or else in the router's.
func batch(n *node, program string, commands ...string) error {
	argv := []string{program, "-batch", "-"}
	if n != nil {
		argv = n.inNamespace(argv...)
	}
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s %q: %w: %s", program, commands, err, output)
	}
	return nil
}

func (n *node) inNamespace(argv ...string) []string {
	return append([]string{"nsenter", "--net=/run/netns/" + n.name}, argv...)
}

// connect gives a node its namespace and its link to the router.
func (n *node) connect() error {
	err := batch(nil, "ip", "netns add "+n.name,
		fmt.Sprintf("link add name %s mtu %s type veth peer name eth0 mtu %[2]s netns %[1]s", n.name, mtu),
		fmt.Sprintf("addr add %s peer %s dev %s", routerHost, n.host, n.name), "link set "+n.name+" up")
	if err != nil {
		return err
	}
	// A real host queues its flows fairly, but many kernels are built without fq. Letting each socket queue only one packet has
	// much the same effect. Otherwise ticks wait behind a whole upload, since the product's pacing does not shrink with the cap.
	limit := n.inNamespace("sh", "-c", "echo 65536 > /proc/sys/net/ipv4/tcp_limit_output_bytes")
	if output, err := exec.Command(limit[0], limit[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("limiting the queue of %s: %w: %s", n.name, err, output)
	}
	return batch(n, "ip", "link set lo up", fmt.Sprintf("addr add %s peer %s dev eth0", n.host, routerHost),
		"link set eth0 up", "route add default via "+routerHost)
}

// capLink limits all that a node sends. The burst holds a few packets, and the queue is too long to drop any.
func (n *node) capLink(bytesPerSecond float64) error {
	return batch(n, "tc", fmt.Sprintf("qdisc replace dev eth0 root tbf rate %.0fbit burst 256k limit 64m", 8*bytesPerSecond))
}

// divert sends a node's TCP packets through the delay line, or straight on again. ARP must still reach the router.
func (n *node) divert(delayed bool) error {
	if delayed == n.delayed {
		return nil
	}
	n.delayed = delayed
	verb := "del"
	if delayed {
		verb = "add"
	}
	return batch(nil, "ip", fmt.Sprintf("rule %s pref 10 iif %s ipproto tcp lookup %s", verb, n.name, delayTable))
}
