//go:build faulttest

package scenarios

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/device/transport"
	"korvel.example/korvel/device/transport/grpctransport"
	"korvel.example/korvel/faulttest/internal/harness"
)

// link is a device's access network.
type link struct {
	// bytesPerSecond limits each direction of a connection. Zero means no limit.
	bytesPerSecond int
	// Incrementing generation silences the open connections without closing them.
	generation     atomic.Int32
	dropsResponses atomic.Bool
	dialCount      atomic.Int32
}

func (l *link) dialNode(ctx context.Context, network, address string) (net.Conn, error) {
	remote, err := (&net.Dialer{}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	l.dialCount.Add(1)
	socket, local := net.Pipe()
	generation := l.generation.Load()
	isSilent := func() bool { return l.generation.Load() != generation }
	go l.forwardBytes(remote, local, isSilent)
	go l.forwardBytes(local, remote, func() bool { return isSilent() || l.dropsResponses.Load() })
	return socket, nil
}

func (l *link) forwardBytes(destination, source net.Conn, isDropped func() bool) {
	buffer := make([]byte, 32<<10)
	if l.bytesPerSecond > 0 {
		buffer = make([]byte, l.bytesPerSecond/20)
	}
	for {
		count, err := source.Read(buffer)
		if l.bytesPerSecond > 0 {
			time.Sleep(time.Duration(count) * time.Second / time.Duration(l.bytesPerSecond))
		}
		if !isDropped() {
			if _, writeErr := destination.Write(buffer[:count]); err != nil || writeErr != nil {
				destination.Close()
				source.Close()
			}
		}
		if err != nil {
			return
		}
	}
}

// proxyRoutes maps the names that the proxy accepts to the nodes' addresses.
var proxyRoutes sync.Map

func serveTunnel(writer http.ResponseWriter, request *http.Request) {
	address, isKnown := proxyRoutes.Load(request.Host)
	if request.Method != http.MethodConnect || !isKnown {
		writer.WriteHeader(http.StatusForbidden)
		return
	}
	remote, err := net.Dial("tcp", address.(string))
	if err != nil {
		writer.WriteHeader(http.StatusBadGateway)
		return
	}
	defer remote.Close()
	local, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return
	}
	defer local.Close()
	fmt.Fprint(local, "HTTP/1.1 200 OK\r\n\r\n")
	go func() { _, _ = io.Copy(local, remote) }()
	_, _ = io.Copy(remote, local)
}

func dialThroughProxy(ctx context.Context, network, address string) (net.Conn, error) {
	socket, err := (&net.Dialer{}).DialContext(ctx, network, strings.TrimPrefix(os.Getenv("HTTPS_PROXY"), "http://"))
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(socket, "CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\n\r\n", address)
	if _, err := http.ReadResponse(bufio.NewReader(socket), nil); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return socket, nil
}

// signalapp/Signal-Desktop 1632.
func TestConnectThroughProxy(t *testing.T) {
	t.Parallel()
	for name, config := range map[string]transport.Config{"WebSocket": {}, "gRPC": {OpenStream: grpctransport.OpenStream}, "own dialer": {DialContext: dialThroughProxy}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			desktop := c.installApplication("orla", "desktop")
			desktop.transport = config
			desktop.transport.TLS = c.tls
			for _, address := range c.addresses {
				name := strings.Replace(address, "127.0.0.1", "chat.korvel.test", 1)
				proxyRoutes.Store(name, address)
				defer proxyRoutes.Delete(name)
				desktop.transport.Addresses = append(desktop.transport.Addresses, name)
			}
			harness.ExpectSuccess(t, "enrol with HTTPS_PROXY set", desktop.startDevice(device.Enrol))
		})
	}
}

// signalapp/Signal-Desktop 798.
func TestReceiveMessagesAfterHalfOpenConnection(t *testing.T) {
	t.Parallel()
	for _, addressCount := range []int{1, nodeCount} {
		t.Run(fmt.Sprint(addressCount, " addresses"), func(t *testing.T) {
			c, network := startCluster(t, clusterOptions{}), &link{}
			host, laptop := c.enrolUser("orla", "desktop"), c.installApplication("tavi", "laptop")
			laptop.transport.DialContext, laptop.transport.Addresses = network.dialNode, c.addresses[:addressCount]
			harness.RequireSuccess(t, "enrol", laptop.startDevice(device.Enrol))
			oldGroup := host.createGroup("tavi")
			time.Sleep(4 * time.Second)
			network.generation.Add(1)
			start, newGroup := time.Now(), host.createGroup("tavi")
			for _, group := range []device.GroupID{oldGroup, newGroup} {
				host.sendMessages(group, "awake?")
			}
			laptop.expectMessages(oldGroup, "awake?")
			laptop.expectMessages(newGroup, "awake?")
			t.Log("recovered after", time.Since(start))
		})
	}
}

// element-hq/element-web 2737: a transfer that outlasts the client's timeout starts again forever.
func TestTransferLargeMessageOnSlowLink(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, timeout = 12_000, 2 * time.Minute // The message needs 21 s.
	text := generateTexts("photo", 1, 250_000)[0]
	for _, direction := range []string{"download", "upload"} {
		t.Run(direction, func(t *testing.T) {
			c, network := startCluster(t, clusterOptions{}), &link{bytesPerSecond: bytesPerSecond}
			sender, receiver := c.enrolUser("orla", "desktop"), c.enrolUser("tavi", "phone")
			group := sender.createGroup("tavi")
			receiver.expectEvent(group, device.EventJoined)
			receiver.closeDevice()
			receiver.transport.DialContext = network.dialNode
			if receiver.openDevice(); direction == "upload" {
				sender, receiver = receiver, sender
			}
			start := time.Now()
			_, err := sender.Send(harness.CreateContext(t, timeout), group, []byte(text))
			harness.RequireSuccess(t, fmt.Sprintf("send, after %d connections", network.dialCount.Load()), err)
			receiver.expectMessagesWithin(timeout, group, text)
			t.Log(time.Since(start), "and", network.dialCount.Load(), "connections")
		})
	}
}

// element-hq/element-web 2737, with the 60 s of promise P3.
func TestRevokeDeviceDuringSlowUpload(t *testing.T) {
	t.Parallel()
	for _, byteCount := range []int{1000, 100_000, 250_000} {
		t.Run(fmt.Sprint(byteCount, " bytes"), func(t *testing.T) {
			c, network := startCluster(t, clusterOptions{}), &link{bytesPerSecond: 12_000}
			phone := c.enrolUser("tavi", "phone")
			laptop, group := phone.linkDevice("laptop"), phone.createGroup()
			phone.closeDevice()
			phone.transport.DialContext = network.dialNode
			phone.openDevice().sendMessages(group, "a photo follows")
			go func() { _, _ = phone.Send(t.Context(), group, make([]byte, byteCount)) }()
			time.Sleep(time.Second)
			start, ctx := time.Now(), harness.CreateContext(t, time.Minute)
			_, err := phone.Revoke(ctx, laptop.ID())
			harness.RequireSuccess(t, fmt.Sprintf("Revoke, after which the laptop has the error %v", laptop.Err()), err)
			t.Log("recorded after", time.Since(start))
			_, err = phone.WatchRevocation(ctx, laptop.ID(), nil)
			harness.RequireSuccess(t, "WatchRevocation", err)
			t.Log("done after", time.Since(start))
		})
	}
}

// element-hq/element-web 10273: the reply is lost, the application restarts and sends its outbox.
func TestResendMessageAfterLostReply(t *testing.T) {
	t.Parallel()
	for name, deliversOwnMessages := range map[string]bool{"default": false, "DeliverOwnMessages": true} {
		t.Run(name, func(t *testing.T) {
			c, network := startCluster(t, clusterOptions{}), &link{}
			host, phone := c.enrolUser("orla", "desktop"), c.installApplication("tavi", "phone")
			phone.transport.DialContext, phone.config.DeliverOwnMessages = network.dialNode, deliversOwnMessages
			harness.RequireSuccess(t, "enrol", phone.startDevice(device.Enrol))
			group := phone.createGroup("orla")
			phone.sendMessages(group, "first")
			network.dropsResponses.Store(true)
			if _, err := phone.SendWithKey(harness.CreateContext(t, 2*time.Second), group, []byte("order 17"), "outbox-17"); err == nil {
				t.Fatal("Send succeeded without a reply")
			}
			phone.closeDevice()
			network.dropsResponses.Store(false)
			harness.RequireSuccess(t, "sync", phone.openDevice().Sync(phone.createContext()))
			_, err := phone.SendWithKey(phone.createContext(), group, []byte("order 17"), "outbox-17")
			harness.RequireSuccess(t, "send the outbox again", err)
			phone.sendMessages(group, "last")
			host.expectMessagesWithin(5*time.Second, group, "first", "order 17", "last")
		})
	}
}

// etcd-io/etcd 9619.
func TestReportUntrustedCertificate(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	phone := c.enrolUser("tavi", "phone")
	laptop, group := phone.linkDevice("laptop"), phone.createGroup()
	phone.closeDevice()
	phone.transport.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
	phone.openDevice()
	for name, call := range map[string]func(context.Context) error{
		"Send":        func(ctx context.Context) error { _, err := phone.Send(ctx, group, []byte("hello")); return err },
		"Revoke":      func(ctx context.Context) error { _, err := phone.Revoke(ctx, laptop.ID()); return err },
		"CreateGroup": func(ctx context.Context) error { _, err := phone.CreateGroup(ctx); return err },
		"UpdateLeaf":  func(ctx context.Context) error { _, err := phone.UpdateLeaf(ctx, group); return err },
		"Sync":        phone.Sync,
		"Enrol": func(ctx context.Context) error {
			_, err := device.Enrol(ctx, device.Config{User: "orla", Client: phone.config.Client, DisableStore: true})
			return err
		},
	} {
		if err := call(harness.CreateContext(t, 2*time.Second)); err == nil || !strings.Contains(err.Error(), "certificate") {
			t.Errorf("%s: expected an error about the certificate, got: %v", name, err)
		}
	}
}
