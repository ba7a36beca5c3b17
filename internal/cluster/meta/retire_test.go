package meta

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// Bug 277. Long names make a few thousand notices take more than the 4 MiB of one reply.
func TestManyNoticesAreReadAndRetired(t *testing.T) {
	const topics = 50 * maxTxnOps
	c := startCluster(t, 1)
	_, member := c.servers[0].state()
	for batch := range topics / maxTxnOps {
		var puts pb.TxnRequest
		for i := range maxTxnOps {
			put := &pb.PutRequest{Key: fmt.Appendf(nil, "%sold/%d/%0700d", noticeKeys, batch, i), Value: []byte("1")}
			puts.Success = append(puts.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
		}
		if _, err := member.Server.Txn(t.Context(), &puts); err != nil {
			t.Fatal(err)
		}
	}
	known := func(client *Client) int {
		notices, _ := client.Notices()
		return len(notices)
	}
	a, b := c.join("a"), c.join("b")
	if known(a) != topics || len(b.Members()) != 2 {
		t.Fatalf("a new node knows of %d notices, and the members %v", known(a), b.Members())
	}
	b.Announce("old/announced", 1)
	c.await("that notice", func() bool { return known(a) == topics+1 })
	c.awaitNotice(b, a, 1)

	a.Retire(func(topic string) bool { return strings.HasPrefix(topic, "old/") })
	c.await("both to forget them", func() bool { return known(a) == 1 && known(b) == 1 })
	c.awaitNotice(b, a, 2) // By now b would have announced its old topic again.
	left, err := member.Server.Range(t.Context(), &pb.RangeRequest{Key: []byte(noticeKeys), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(noticeKeys))})
	if err != nil || left.Count != 1 {
		t.Errorf("etcd has %d notices left: %v", left.GetCount(), err)
	}
}

func TestNodesThatHaveLongBeenDeadAreForgotten(t *testing.T) {
	c := startCluster(t, 1)
	a, b := c.join("a"), c.join("b")
	lists := func(client *Client, want string) func() bool {
		return func() bool {
			got := ""
			for _, m := range client.Members() {
				got += fmt.Sprint(m.Name, ":", m.Alive, " ")
			}
			return got == want
		}
	}
	c.join("gone").Close()
	c.join("kept").Close()
	c.await("two to die", lists(a, "a:true b:true gone:false kept:false "))
	a.ForgetDead(time.Hour, func(m Member) bool {
		t.Errorf("%s has only just died", m.Name)
		return false
	})
	a.ForgetDead(0, func(m Member) bool { return m.Name == "kept" })
	c.await("the others to forget one", lists(b, "a:true b:true kept:false "))
	c.await("etcd to forget it", lists(c.join("new"), "a:true b:true kept:false new:true "))
	c.join("gone")
	c.await("it to come back", lists(a, "a:true b:true gone:true kept:false new:true "))
}
