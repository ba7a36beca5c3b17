package bench

import (
	"context"
	"net"
	"sync"
	"testing"

	pb "github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

func TestAWriteMovesWithItsIDWhenItsGatewayDiesOrFallsSilent(t *testing.T) {
	for _, dies := range []bool{true, false} {
		var (
			mu     sync.Mutex // guards the rest
			ids    []string
			broken *grpc.Server // the first to get the write
			target Target
		)
		for range 2 {
			var server *grpc.Server
			server = grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
				mu.Lock()
				id := metadata.ValueFromIncomingContext(stream.Context(), "tidewater-retry-id")
				if ids = append(ids, id...); id != nil && broken == nil {
					broken = server
				}
				hangs := broken == server
				mu.Unlock()
				if !hangs {
					return stream.SendMsg(&pb.MutationResult{})
				} else if dies {
					go server.Stop()
				}
				<-stream.Context().Done()
				return stream.Context().Err()
			}))
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			go server.Serve(listener)
			defer server.Stop()
			target.Addresses = append(target.Addresses, listener.Addr().String())
		}
		d, err := dial(Config{Target: target, Failover: true})
		if err != nil {
			t.Fatal(err)
		}
		defer d.close()
		_, err = d.delete(d.atMostOnce(context.Background()), []int64{1})
		mu.Lock()
		if err != nil || len(ids) < 2 || ids[0] != ids[len(ids)-1] {
			t.Errorf("dies %v: attempts had the IDs %q, and ended with %v", dies, ids, err)
		}
		mu.Unlock()
	}
}
