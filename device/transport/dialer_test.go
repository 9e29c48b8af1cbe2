package transport

import (
	"context"
	"net"
	"testing"
	"time"

	"korvel.example/korvel/internal/test/bubble"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestDialSkipsSilentNodesAndSpreadsClients(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		config := Config{Addresses: []string{"lost1", "lost2", "up1", "up2"}, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			if address < "up" {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			socket, _ := net.Pipe()
			return socket, nil
		}}
		counts := map[string]int{}
		for range 1000 {
			counts[newDialer(config).dialNextNode(t.Context()).address]++
		}
		if len(counts) != 2 || min(counts["up1"], counts["up2"]) < 380 {
			t.Fatalf("the clients connected to %v, expected about 500 for each live node", counts)
		}
	})
}

func TestPreferredNodeIsDialledFirstAndHidesNoOther(t *testing.T) {
	nodes := newDialer(Config{Addresses: []string{"a", "b", "c", "d"}, DialContext: func(context.Context, string, string) (net.Conn, error) {
		socket, _ := net.Pipe()
		return socket, nil
	}})
	dialled := map[string]bool{}
	for index := range 6 {
		address := nodes.dialNextNode(t.Context()).address
		if dialled[address] = true; (address == nodes.preferredAddress) != (index%2 == 0) {
			t.Fatalf("dial %d went to %s, and %s is preferred", index, address, nodes.preferredAddress)
		}
		nodes.resumeAfter(address)
	}
	if len(dialled) != len(nodes.addresses) {
		t.Fatalf("only %v were dialled", dialled)
	}
}

func TestClientLeavesIsolatedNodeUnlessAllAreIsolated(t *testing.T) {
	buildNode := func(code korvelv1.Error_Code, isolation *korvelv1.Isolation) fakeNode {
		return fakeNode{handleSend: func(*korvelv1.SendRequest) korvelv1.Error_Code { return code }, isolation: isolation}
	}
	isolated := buildNode(korvelv1.Error_NOT_FOUND, &korvelv1.Isolation{})
	for _, other := range []fakeNode{buildNode(korvelv1.Error_UNSPECIFIED, nil), isolated} {
		config := startFakeNode(t, isolated)
		config.Addresses = append(config.Addresses, startFakeNode(t, other).Addresses...)
		for range 8 {
			client := Dial(config)
			_, err := client.OpenSession("kofi", testKey, Handler{}).Call(t.Context(), sendRequest)
			client.Close()
			if korvelv1.GetErrorCode(err) != other.handleSend(nil) {
				t.Fatalf("the call returned %v, expected %v", err, other.handleSend(nil))
			}
		}
	}
}

func TestNodeThatAcceptsAndStaysSilentIsSkipped(t *testing.T) {
	config := startFakeNode(t, fakeNode{})
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	config.PreferredAddress = silent.Addr().String()
	config.Addresses = append(config.Addresses, config.PreferredAddress)
	conn := newConnection(t.Context())
	err = conn.open(&Client{config: config}, newDialer(config), minReadTimeout)
	if conn.address == config.PreferredAddress {
		t.Fatalf("the client waited for the silent node; error %v", err)
	}
}

func TestNodeThatBecomesSilentDuringTheHandshakeIsSkipped(t *testing.T) {
	config := startNodePair(t, fakeNode{}, fakeNode{})
	config.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != config.PreferredAddress {
			return new(net.Dialer).DialContext(ctx, network, address)
		}
		closed, readCount := make(chan struct{}), 0
		return dialIntercepted(ctx, address, func() {
			if readCount++; readCount > 1 {
				<-closed
			}
		}, func() { close(closed) })
	}
	conn := newConnection(t.Context())
	if err := conn.open(&Client{config: config}, newDialer(config), minReadTimeout); conn.address == config.PreferredAddress {
		t.Fatalf("the client waited for the silent node; error %v", err)
	}
}

func TestHandshakeWithABusyNodeIsNotAbandoned(t *testing.T) {
	t.Parallel()
	config := startNodePair(t, fakeNode{}, fakeNode{})
	config.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
		// The first reads together exceed the read timeout, and each exceeds the silence after which a node is skipped.
		readCount := 0
		return dialIntercepted(ctx, address, func() {
			if readCount++; readCount <= 3 {
				time.Sleep(minReadTimeout * 3 / 8)
			}
		}, func() {})
	}
	conn := newConnection(t.Context())
	conn.expectsBusyNode = true
	if err := conn.open(&Client{config: config}, newDialer(config), minReadTimeout); err != nil || conn.address != config.PreferredAddress {
		t.Fatalf("the client connected to %s, expected %s; error %v", conn.address, config.PreferredAddress, err)
	}
}
