package rpcserver

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// stockClient is grpc-go's client, connected to a service.
type stockClient struct {
	*grpc.ClientConn
	*service
	stop context.CancelFunc
}

func dial(t *testing.T) *stockClient {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	c, served := &stockClient{service: newService(), stop: stop}, make(chan error)
	go func() { served <- c.Serve(ctx, listener) }()
	c.ClientConn, err = grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(64<<10), grpc.WithStaticConnWindowSize(100<<10), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(32<<20)))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		c.Close()
		if err := <-served; err != nil {
			t.Error(err)
		}
	})
	return c
}

func (c *stockClient) call(ctx context.Context, method string, request []byte) ([]byte, error) {
	var reply wrapperspb.BytesValue
	err := c.Invoke(ctx, "/t/"+method, wrapperspb.Bytes(request), &reply)
	return reply.Value, err
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for start := time.Now(); !holds(); time.Sleep(time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatalf("still waiting until %s", what)
		}
	}
}

func TestMessagesOfEverySizeShareAConnection(t *testing.T) {
	c := dial(t)
	sizes := []int{connWindow + 1, 1 << 20, 1 << 20}
	for _, edge := range []int{20, frameBytes, defaultWindow} {
		for less := range 21 {
			sizes = append(sizes, edge-less)
		}
	}
	var calls sync.WaitGroup
	for i, size := range sizes {
		calls.Go(func() {
			request := make([]byte, size)
			rand.NewChaCha8([32]byte{byte(i)}).Read(request)
			if reply, err := c.call(t.Context(), "Echo", request); err != nil || !bytes.Equal(reply, request) {
				t.Errorf("%d bytes came back as %d others: %v", size, len(reply), err)
			}
		})
	}
	calls.Wait()
}

func TestEachCallHasItsOwnMetadataAndStatus(t *testing.T) {
	c := dial(t)
	for i := range 20 {
		text := strconv.Itoa(i / 2 % 3)
		_, err := c.call(metadata.AppendToOutgoingContext(t.Context(), "text", text), "Header", nil)
		if got := status.Convert(err); got.Code() != codes.Aborted || got.Message() != text+oddMessage {
			t.Fatalf("the call with %q got %v", text, err)
		}
	}
}

// A stream that stayed in the count after its end would, in time, hold up an honest connection.
func TestEveryWayOfEndingACallClosesItsStream(t *testing.T) {
	c := dial(t)
	cancelled, cancel := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	expect := func(ctx context.Context, timeout time.Duration, method string, want codes.Code) {
		for range 200 {
			calls.Go(func() {
				ctx, stop := context.WithTimeout(ctx, timeout)
				defer stop()
				if _, err := c.call(ctx, method, nil); status.Code(err) != want {
					t.Errorf("%s got %v, not %v", method, err, want)
				}
			})
		}
	}
	expect(cancelled, time.Hour, "Hang", codes.Canceled)
	eventually(t, "the calls arrive", func() bool { return c.begun.Load() == 200 })
	expect(t.Context(), time.Hour, "Echo", codes.OK)
	expect(t.Context(), time.Hour, "Unknown", codes.Unimplemented)
	expect(t.Context(), 20*time.Millisecond, "Hang", codes.DeadlineExceeded)
	expect(metadata.AppendToOutgoingContext(t.Context(), "text", ""), time.Hour, "Header", codes.Aborted)
	cancel()
	calls.Wait()
	eventually(t, "every stream is closed", c.idle)
}

func TestCallsInFlightFinishAtShutdown(t *testing.T) {
	c, ended := dial(t), make(chan error)
	go func() {
		_, err := c.call(t.Context(), "EchoLater", nil)
		ended <- err
	}()
	eventually(t, "the call arrives", func() bool { return c.begun.Load() == 1 })
	c.stop()
	eventually(t, "the client is told to go away", func() bool { return c.GetState() != connectivity.Ready })
	close(c.proceed)
	if err := <-ended; err != nil {
		t.Error(err)
	}
}

func TestTimeoutsAreParsed(t *testing.T) {
	for text, want := range map[string]time.Duration{
		"": noTimeout, "0n": 0, "25m": 25 * time.Millisecond, "2M": 2 * time.Minute, "99999999H": noTimeout.Truncate(time.Hour),
		"S": -1, "1": -1, "-1S": -1, "1s": -1, "123456789u": -1,
	} {
		if got, ok := parseTimeout(text); ok != (want >= 0) || ok && got != want {
			t.Errorf("%q gave %v, %t", text, got, ok)
		}
	}
}
