//go:build faulttest

package scenarios

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/device"
	"korvel.example/korvel/faulttest/internal/harness"
)

// An outbox of 100 messages, each tried 170 times while every node is down.
func TestTimedOutSends(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	host, phone := c.installApplication("orla", "desktop"), c.installApplication("tavi", "phone")
	for _, a := range []*application{host, phone} {
		a.config.SelfUpdateInterval = -1 // as in an old group, whose next self-update is days away
		harness.RequireSuccess(t, "enrol", a.startDevice(device.Enrol))
	}
	group := host.createGroup("tavi")
	texts := host.sendMessages(group, "before")
	phone.expectMessages(group, texts...)
	for _, node := range c.nodes {
		_ = node.Process.Kill()
	}
	c.stopNodes()
	var outbox sync.WaitGroup
	for range 100 {
		outbox.Go(func() {
			for range 170 {
				_, _ = host.Send(harness.CreateContext(t, 200*time.Millisecond), group, []byte("x"))
			}
		})
	}
	outbox.Wait()
	c.startNodes(c.korvel)
	for index, text := range generateTexts("after", 6, 0) {
		if index == 3 {
			host.closeDevice()
			host.openDevice()
		}
		texts = append(texts, host.sendMessages(group, text)...)
		time.Sleep(2 * time.Second)
	}
	phone.expectMessages(group, texts...)
	host.updateLeaf(group)
	phone.expectMessages(group, append(texts, host.sendMessages(group, "after a commit")...)...)
}

// Many sends wait for a network that returns after 5 s.
func TestSendWhileUnplugged(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	for index, count := range []int{1000, 1200, 2000} {
		var isDown atomic.Bool
		var socket atomic.Value
		host, phone := c.installApplication(fmt.Sprint("orla", index), "desktop"), c.enrolUser(fmt.Sprint("tavi", index), "phone")
		host.transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			if isDown.Load() {
				return nil, net.ErrClosed
			}
			connection, err := new(net.Dialer).DialContext(ctx, network, address)
			if err == nil {
				socket.Store(connection)
			}
			return connection, err
		}
		harness.RequireSuccess(t, "enrol", host.startDevice(device.Enrol))
		group := host.createGroup(phone.User())
		phone.expectEvent(group, device.EventJoined)
		isDown.Store(true)
		socket.Load().(net.Conn).Close()
		time.AfterFunc(5*time.Second, func() { isDown.Store(false) })
		var senders sync.WaitGroup
		var acknowledged atomic.Int64
		ctx := harness.CreateContext(t, 90*time.Second)
		for number := range count {
			senders.Go(func() {
				if _, err := host.Send(ctx, group, fmt.Append(nil, number)); err == nil {
					acknowledged.Add(1)
				}
			})
		}
		senders.Wait()
		phone.expectCondition(callTimeout, group, fmt.Sprint(acknowledged.Load(), " messages"), func() bool {
			return len(phone.listMessages(group)) == int(acknowledged.Load())
		})
		if t.Log(acknowledged.Load(), "of", count, "acknowledged,", len(phone.listMessages(group)), "received"); int(acknowledged.Load()) != count {
			t.Fail()
		}
	}
}
