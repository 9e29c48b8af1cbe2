package ledger

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protowire"

	"korvel.example/korvel/internal/cluster/ledger/ledgerpb"
	"korvel.example/korvel/internal/cluster/shard"
	"korvel.example/korvel/internal/platform/wirefield"
	"korvel.example/korvel/internal/service/servicepb"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

var (
	// fieldRequestReceipt has this number in each request that presentsReceipt lists.
	fieldRequestReceipt  = wirefield.FindNumber(&servicepb.DeviceRequest{}, "log_receipt")
	fieldResponseReceipt = wirefield.FindNumber(&korvelv1.Response{}, "log_receipt")
)

func presentsReceipt(method shard.Method) bool {
	return method == servicepb.MethodDeviceRequest || method == servicepb.MethodChunkedRequest ||
		method == servicepb.MethodChunkedRetry || method == servicepb.MethodOpenStream
}

// logRun is the latest run that a replica has applied. Followers track it too: a deposed leader that is still answering
// must not name its successor's commands with its own nonce.
type logRun struct {
	shardKey, nonce uint32
	// cipher is derived from the current value of key, and from label.
	cipher    atomic.Pointer[runCipher]
	key       *receiptKey
	label     []byte
	lastIndex atomic.Uint64
	// previous is the end of the run before, whose receipts the gateways present just after a failover.
	previous korvelv1.LogReceipt
}

// runCipher computes the MAC. AES is a pseudorandom function of one block, which holds a whole receipt.
type runCipher struct {
	cipher.Block
	key *[sha256.Size]byte
}

func (r *logRun) getCipher() cipher.Block {
	current, key := r.cipher.Load(), r.key.Load()
	if current == nil || current.key != key {
		mac := hmac.New(sha256.New, key[:])
		mac.Write(r.label)
		block, err := aes.NewCipher(mac.Sum(nil))
		requireCoded(err)
		current = &runCipher{block, key}
		r.cipher.Store(current)
	}
	return current.Block
}

// newLogRun follows applyStartRun. The key depends on the origin, so the receipts of a cluster that has run on empty volumes
// by mistake are invalid in the original one. The same holds for a clone.
func (g *guard) newLogRun(reader shard.Reader, nonce uint32) *logRun {
	state := readState(reader)
	run := &logRun{shardKey: servicepb.ComputeShardKey(g.replica.ShardID()), nonce: nonce, key: &g.receiptKey}
	run.label = binary.BigEndian.AppendUint64([]byte("log receipt"), uint64(max(state.OriginUnixMs, upgradedOrigin)))
	run.label = binary.BigEndian.AppendUint64(run.label, state.CloneId)
	run.lastIndex.Store(readLogIndex(reader))
	run.previous.Index = run.lastIndex.Load() - 1
	scanRuns(reader, run.previous.Index, func(_ uint64, nonce uint32) bool {
		run.previous.Nonce = nonce
		return false
	})
	return run
}

func (r *logRun) appendReceipt(output []byte, receipt korvelv1.LogReceipt) []byte {
	output = receipt.AppendEncoding(slices.Grow(output, korvelv1.MaxLogReceiptBytes+aes.BlockSize-korvelv1.LogReceiptMACBytes))
	block := output[len(output) : len(output)+aes.BlockSize]
	binary.BigEndian.PutUint64(block, uint64(receipt.ShardKey)<<32|uint64(receipt.Nonce))
	binary.BigEndian.PutUint64(block[8:], receipt.Index)
	r.getCipher().Encrypt(block, block)
	return output[:len(output)+korvelv1.LogReceiptMACBytes]
}

// needsCheck reports whether encoded is an authentic receipt of this shard that the two latest runs do not cover.
func (r *logRun) needsCheck(encoded []byte) bool {
	receipt, isValid := korvelv1.ParseLogReceipt(encoded)
	if !isValid || receipt.ShardKey != r.shardKey || receipt.Nonce == r.nonce && receipt.Index <= r.lastIndex.Load() ||
		receipt.Nonce == r.previous.Nonce && receipt.Index <= r.previous.Index {
		return false
	}
	return subtle.ConstantTimeCompare(encoded, r.appendReceipt(nil, receipt)) == 1
}

// AppendLogReceipt implements servicepb.LogReceiptSource.
func (r *guardedReplica) AppendLogReceipt(output []byte) []byte {
	run := r.guard.run.Load()
	if run == nil {
		return output
	}
	return run.appendReceipt(output, korvelv1.LogReceipt{ShardKey: run.shardKey, Nonce: run.nonce, Index: run.lastIndex.Load()})
}

// AttachLogReceipt returns a Reply for an encoded korvelv1.Response that adds the receipt of replica to it.
func AttachLogReceipt(replica shard.Replica, reply func([]byte, error)) func([]byte, error) {
	guarded, isGuarded := replica.(*guardedReplica)
	if !isGuarded {
		return reply
	}
	return func(response []byte, err error) {
		if err == nil {
			response = slices.Grow(response, 2*korvelv1.MaxLogReceiptBytes)
			response = append(protowire.AppendTag(response, fieldResponseReceipt, protowire.BytesType), 0)
			start := len(response)
			response = guarded.AppendLogReceipt(response)
			response[start-1] = byte(len(response) - start)
		}
		reply(response, err)
	}
}

// countCommand precedes the application of each of the service's commands.
func (g *guard) countCommand(store shard.Store) {
	if index, run := incrementLogIndex(store, &g.indexBuffer), g.run.Load(); run != nil {
		run.lastIndex.Store(index)
	}
}

// ResetCaches implements shard.Service. A snapshot may skip the start of a run.
func (g *guard) ResetCaches() {
	g.run.Store(nil)
	g.Service.ResetCaches()
}

// startRun precedes the first command that this leader's service proposes.
func (g *guard) startRun(ctx context.Context) error {
	_, err := g.executeCommand(ctx, &ledgerpb.Command{Body: &ledgerpb.Command_StartRun{StartRun: 1 + rand.Uint32N(1<<32-1)}})
	return err
}

// serveAfterCheck passes request to the service, unless it presents a receipt that the log lacks.
func (g *guard) serveAfterCheck(request shard.Request) {
	if request.Method == servicepb.CheckLog.Method {
		servicepb.CheckLog.ServeInGoroutine(request, g.checkLog)
		return
	}
	var receipt []byte
	if presentsReceipt(request.Method) {
		receipt = wirefield.FindBytes(request.Payload, fieldRequestReceipt)
	}
	if run := g.run.Load(); receipt == nil || run != nil && !run.needsCheck(receipt) {
		g.Service.HandleRequest(request)
		return
	}
	go func() {
		if _, err := g.checkLog(request.Context, &servicepb.CheckLogRequest{LogReceipts: [][]byte{receipt}}); err != nil {
			request.Reply(nil, err)
			return
		}
		g.Service.HandleRequest(request)
	}()
}

// checkLog reads only this replica's state unless a receipt seems lost. A command then decides, because a deposed leader
// lacks the commands of its successor.
func (g *guard) checkLog(ctx context.Context, request *servicepb.CheckLogRequest) (response *servicepb.CheckLogResponse, _ error) {
	run := g.run.Load()
	if run == nil {
		return nil, shard.ErrNotLeader
	}
	doubtful := slices.DeleteFunc(request.LogReceipts, func(encoded []byte) bool { return !run.needsCheck(encoded) })
	err := g.replica.ViewSnapshot(func(reader shard.Reader) error {
		state := readState(reader)
		response = describeLog(reader, state)
		doubtful = slices.DeleteFunc(doubtful, func(encoded []byte) bool {
			receipt, _ := korvelv1.ParseLogReceipt(encoded)
			return !isLogReceiptLost(reader, state, receipt)
		})
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, encoded := range doubtful {
		status, err := g.executeCommand(ctx, &ledgerpb.Command{Body: &ledgerpb.Command_LostLogReceipt{LostLogReceipt: encoded}})
		if err != nil {
			return nil, shard.ErrNotLeader // The request itself has had no effect.
		} else if status.RollbackCause != "" {
			return nil, errLostHistory
		}
	}
	response.LogReceipt = (&guardedReplica{guard: g}).AppendLogReceipt(nil)
	return response, nil
}
