package tracing

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"go.opentelemetry.io/otel/sdk/trace/tracetest"
)

func TestFailedExportHidesThePathAndOpensANewConnection(t *testing.T) {
	clientAddresses := make(chan string, 2)
	collector := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		clientAddresses <- r.RemoteAddr
		w.WriteHeader(http.StatusForbidden)
	}))
	defer collector.Close()
	client, err := newCollectorClient(collector.URL + "/s3cr3t/v1/traces")
	if err != nil {
		t.Fatal(err)
	}
	for range 2 {
		err := client.ExportSpans(t.Context(), tracetest.SpanStubs{{Name: "span"}}.Snapshots())
		if err == nil || !strings.Contains(err.Error(), "403") || strings.Contains(err.Error(), "s3cr3t") {
			t.Fatalf("the error is %v, expected the status without the path", err)
		}
	}
	if first, second := <-clientAddresses, <-clientAddresses; first == second {
		t.Errorf("both exports came from %s, expected a new connection", first)
	}
}
