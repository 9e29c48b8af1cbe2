package node

import (
	"context"
	"io"
	"log"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"google.golang.org/grpc/grpclog"

	"korvel.example/korvel/internal/cluster/env"
	"korvel.example/korvel/internal/platform/logqueue"
)

const logFlushTimeout = time.Second

// redirectLogs sends the libraries' logs through the node's queue too.
var redirectLogs = sync.OnceValue(func() *logqueue.Queue {
	signal.Ignore(syscall.SIGPIPE) // Otherwise a write to a closed standard error ends the process.
	queue := logqueue.New(logqueue.DetachStandardError())
	log.SetOutput(queue)
	grpclog.SetLoggerV2(grpclog.NewLoggerV2(io.Discard, io.Discard, queue))
	return queue
})

// RunProcess is Run for a node that owns its process. The reader of standard error can neither block nor end it.
func RunProcess(ctx context.Context, config *Config) error {
	queue, environment := redirectLogs(), *env.System
	defer queue.Flush(logFlushTimeout)
	environment.LogOutput = queue
	return Run(ctx, config, &environment)
}
