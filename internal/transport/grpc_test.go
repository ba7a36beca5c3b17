package transport

import (
	"net"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
)

// rawCodec spares gRPC the cost of protobuf.
type rawCodec struct{}

func (rawCodec) Name() string { return "raw" }

func (rawCodec) Marshal(v any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(*v.(*[]byte))}, nil
}

func (rawCodec) Unmarshal(data mem.BufferSlice, v any) error {
	*v.(*[]byte) = data.Materialize()
	return nil
}

// BenchmarkGRPCEcho is BenchmarkEcho over one long-lived gRPC stream.
func BenchmarkGRPCEcho(b *testing.B) {
	const window = 16 << 20 // fixed, which also stops gRPC's probing pings
	benchmarkRates(b, func(b *testing.B) caller {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			b.Fatal(err)
		}
		server := grpc.NewServer(grpc.ForceServerCodecV2(rawCodec{}),
			grpc.StaticStreamWindowSize(window), grpc.StaticConnWindowSize(window),
			grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
				for {
					var body []byte
					if err := stream.RecvMsg(&body); err != nil {
						return err
					}
					stream.SendMsg(&body)
				}
			}))
		go server.Serve(listener)
		b.Cleanup(server.Stop)
		conn, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithStaticStreamWindowSize(window), grpc.WithStaticConnWindowSize(window))
		if err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() { conn.Close() })
		stream, err := conn.NewStream(b.Context(), &grpc.StreamDesc{ServerStreams: true, ClientStreams: true},
			"/bench/Echo", grpc.ForceCodecV2(rawCodec{}))
		if err != nil {
			b.Fatal(err)
		}
		waiting := make(chan func([]byte, error), maxCalls)
		go func() {
			for reply := []byte(nil); stream.RecvMsg(&reply) == nil; {
				(<-waiting)(reply, nil)
			}
		}()
		return func(body []byte, done func([]byte, error)) {
			waiting <- done
			stream.SendMsg(&body)
		}
	})
}
