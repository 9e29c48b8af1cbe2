package objectstore

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"korvel.example/korvel/internal/cluster/archive/objectstore/miniotest"
)

func buildS3Config(endpoint string) S3Config {
	return S3Config{
		Endpoint: endpoint, Bucket: miniotest.Bucket, Prefix: "production/",
		AccessKeyID: miniotest.AccessKeyID, SecretAccessKey: miniotest.SecretAccessKey,
	}
}

func createBucket(t *testing.T) S3Config { return buildS3Config(miniotest.Start(t).Endpoint) }

func newS3Store(t *testing.T, config S3Config) *Store {
	t.Helper()
	backend, err := NewS3(config)
	requireError(t, err, nil)
	t.Cleanup(backend.CloseIdleConnections)
	return newTestStore(t, backend)
}

// newProxiedStore passes each request to fault, which may forward it to the server.
func newProxiedStore(t *testing.T, config S3Config, fault func(http.ResponseWriter, *http.Request, http.Handler)) *Store {
	target, err := url.Parse(config.Endpoint)
	requireError(t, err, nil)
	server := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		fault(writer, request, server)
	}))
	t.Cleanup(proxy.Close)
	config.Endpoint = proxy.URL
	return newS3Store(t, config)
}

func TestS3RecoversFromTheFaultOfOneRequest(t *testing.T) {
	config := createBucket(t)
	for name, fault := range map[string]func(http.ResponseWriter, *http.Request, http.Handler){
		"lost-request": func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) },
		"lost-reply": func(_ http.ResponseWriter, request *http.Request, server http.Handler) {
			server.ServeHTTP(httptest.NewRecorder(), request)
			panic(http.ErrAbortHandler)
		},
		"slow-reply": func(_ http.ResponseWriter, request *http.Request, server http.Handler) {
			server.ServeHTTP(httptest.NewRecorder(), request)
			<-request.Context().Done()
		},
		"truncated-reply": func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
			reply := httptest.NewRecorder()
			server.ServeHTTP(reply, request)
			writer.Header().Set("Content-Length", fmt.Sprint(reply.Body.Len()))
			writer.WriteHeader(reply.Code)
			_, _ = writer.Write(reply.Body.Bytes()[:reply.Body.Len()/2])
		},
		"server-error": func(writer http.ResponseWriter, _ *http.Request, _ http.Handler) {
			writer.WriteHeader(http.StatusServiceUnavailable)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isArmed atomic.Bool
			store := newProxiedStore(t, config, func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
				if isArmed.Swap(false) {
					fault(writer, request, server)
				} else {
					server.ServeHTTP(writer, request)
				}
			})
			store.timeout = 500 * time.Millisecond
			key := name + "/1"
			isArmed.Store(true)
			requireError(t, store.Create(t.Context(), key, []byte("first")), nil)
			isArmed.Store(true)
			requireError(t, store.Create(t.Context(), key, []byte("second")), ErrExists)
			isArmed.Store(true)
			requireContent(t, store, key, "first")
			isArmed.Store(true)
			if keys, err := store.List(t.Context(), name+"/", "", 10); err != nil || len(keys) != 1 {
				t.Fatalf("List = %q, %v; expected %s", keys, err, key)
			}
		})
	}
}

// silenceableConn discards all writes once isSilent is set.
type silenceableConn struct {
	net.Conn
	isSilent *atomic.Bool
}

func (c silenceableConn) Write(data []byte) (int, error) {
	if c.isSilent.Load() {
		return io.Discard.Write(data)
	}
	return c.Conn.Write(data)
}

func TestS3ReplacesSilentConnections(t *testing.T) {
	config := createBucket(t)
	const connectionCount = 2 * attemptCount
	var isSilent atomic.Bool
	var dialCount atomic.Int32
	allDialed := make(chan struct{})
	config.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if dialCount.Add(1) == connectionCount {
			close(allDialed)
		}
		<-allDialed
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil || isSilent.Load() {
			return connection, err
		}
		return silenceableConn{connection, &isSilent}, nil
	}
	store := newS3Store(t, config)
	results := make([]error, connectionCount)
	var writers sync.WaitGroup
	for index := range results {
		writers.Go(func() { results[index] = store.Create(t.Context(), fmt.Sprint(index), []byte("kept")) })
	}
	writers.Wait()
	for _, err := range results {
		requireError(t, err, nil)
	}
	isSilent.Store(true)
	store.timeout = 300 * time.Millisecond
	requireContent(t, store, "0", "kept")
}

func TestS3FullBucketLosesNothing(t *testing.T) {
	server := miniotest.Start(t)
	store := newS3Store(t, buildS3Config(server.Endpoint))
	requireError(t, store.Create(t.Context(), "1", []byte("kept")), nil)
	server.SetQuota(t, 1)
	requireError(t, store.Create(t.Context(), "2", []byte("later")), ErrFull)
	requireError(t, store.Create(t.Context(), "1", []byte("kept")), nil)
	server.SetQuota(t, 0)
	requireError(t, store.Create(t.Context(), "2", []byte("later")), nil)
	requireContent(t, store, "2", "later")
}

func TestS3ProbeRefusesAServerThatIgnoresTheCondition(t *testing.T) {
	store := newProxiedStore(t, createBucket(t), func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		if request.Method == http.MethodPut {
			_, _ = io.Copy(io.Discard, request.Body)
		} else {
			server.ServeHTTP(writer, request)
		}
	})
	requireError(t, store.Probe(t.Context()), ErrUnconditional)
}

func TestS3WrongBucketOrCredentialsAreNotAnEmptyArchive(t *testing.T) {
	config := createBucket(t)
	wrongBucket, wrongSecret := config, config
	wrongBucket.Bucket, wrongSecret.SecretAccessKey = "absent", "wrong"
	for code, config := range map[string]S3Config{"NoSuchBucket": wrongBucket, "SignatureDoesNotMatch": wrongSecret} {
		store := newS3Store(t, config)
		requireUnavailable(t, store.Probe(t.Context()), code)
		_, err := store.Get(t.Context(), "a/1")
		requireUnavailable(t, err, code)
		_, err = store.List(t.Context(), "a/", "", 1)
		requireUnavailable(t, err, code)
	}
}

func TestS3FollowsNoRedirect(t *testing.T) {
	other := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("the client left its endpoint") }))
	defer other.Close()
	endpoint := httptest.NewServer(http.RedirectHandler(other.URL, http.StatusTemporaryRedirect))
	defer endpoint.Close()
	_, err := newS3Store(t, buildS3Config(endpoint.URL)).Get(t.Context(), "a")
	requireUnavailable(t, err, "307")
}

func TestS3ConfigHasNoDefaults(t *testing.T) {
	for expectedText, modify := range map[string]func(*S3Config){
		"endpoint":   func(config *S3Config) { config.Endpoint = "" },
		"bucket":     func(config *S3Config) { config.Bucket = "" },
		"access key": func(config *S3Config) { config.SecretAccessKey = "" },
		"prefix":     func(config *S3Config) { config.Prefix = "a/../b" },
	} {
		config := buildS3Config("http://archive.invalid")
		modify(&config)
		_, err := NewS3(config)
		requireUnavailable(t, err, expectedText)
	}
}
