package node

import (
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"golang.org/x/net/netutil"
)

// The limits of the console's listener, and separately of the operations listener.
const (
	maxHTTPConnections = 512
	maxHTTPHeaderBytes = 32 << 10
	httpReadTimeout    = 10 * time.Second
	httpWriteTimeout   = time.Minute
)

// startHTTPServer serves in the background, unless server.Addr, the value of key, is empty.
func (n *node) startHTTPServer(key string, server *http.Server) error {
	if server.Addr == "" {
		return nil
	}
	listener, err := n.environment.Listen(server.Addr)
	if err != nil {
		return fmt.Errorf("%s: %w", key, err)
	}
	listener = netutil.LimitListener(listener, maxHTTPConnections)
	// Without HTTP/2, a connection has one request in flight. ReadTimeout is also the idle timeout.
	server.Protocols = &http.Protocols{}
	server.Protocols.SetHTTP1(true)
	server.ReadTimeout, server.WriteTimeout, server.MaxHeaderBytes = httpReadTimeout, httpWriteTimeout, maxHTTPHeaderBytes
	server.ErrorLog = slog.NewLogLogger(n.logger.Handler(), slog.LevelDebug)
	n.httpServers = append(n.httpServers, server)
	go func() {
		if server.TLSConfig != nil {
			n.serveErrors <- server.ServeTLS(listener, "", "")
		} else {
			n.serveErrors <- server.Serve(listener)
		}
	}()
	return nil
}
