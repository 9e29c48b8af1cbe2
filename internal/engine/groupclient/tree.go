package groupclient

import (
	"context"
	"fmt"
	"hash/crc32"

	"korvel.example/korvel/internal/engine/api"
	"korvel.example/korvel/internal/engine/concurrency"
	"korvel.example/korvel/internal/engine/failure"
	"korvel.example/korvel/mls"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

const treeMutexCount = 1024

// TreeMutexes lets the devices of a process share the download of a tree.
type TreeMutexes [treeMutexCount]concurrency.ContextMutex

// ObtainTree returns the validated tree of groupContext from the cache, encoded or the service.
func (c *Client) ObtainTree(ctx context.Context, groupContext *mls.GroupContext, encoded []byte) (tree *mls.Tree, err error) {
	if err := api.CheckContext(c.id, groupContext); err != nil {
		return nil, failure.MarkUnusable(err)
	}
	if cache := c.deps.MLSConfig.Cache; cache != nil {
		if tree = cache.FindTree(groupContext); tree != nil {
			return tree, nil
		}
		// Thousands of devices that one commit added would otherwise all download the same tree.
		mutex := &c.deps.TreeMutexes[crc32.ChecksumIEEE(c.id[:])%treeMutexCount]
		if err := mutex.Lock(ctx); err != nil {
			return nil, err
		}
		defer mutex.Unlock()
		if tree = cache.FindTree(groupContext); tree != nil {
			return tree, nil
		}
	}
	if len(encoded) == 0 {
		request := &korvelv1.GetTreeRequest{Epoch: groupContext.Epoch}
		response, err := c.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_GetTree{GetTree: request}})
		if err != nil {
			return nil, err
		}
		encoded = response.GetTree().GetTree()
	}
	err = c.deps.Limiter.Run(ctx, func() (err error) {
		tree, err = mls.ParseTree(c.deps.MLSConfig, groupContext, encoded)
		return failure.MarkUnusable(err)
	})
	return tree, err
}

// BuildPublicGroup validates groupInfo and its tree, which it downloads if encodedTree is empty.
func (c *Client) BuildPublicGroup(ctx context.Context, groupInfo, encodedTree []byte) (*mls.PublicGroup, error) {
	info, err := mls.ParseGroupInfo(groupInfo)
	if err != nil {
		return nil, failure.MarkUnusable(err)
	}
	tree, err := c.ObtainTree(ctx, &info.Context, encodedTree)
	if err != nil {
		return nil, err
	}
	public, err := mls.NewPublicGroup(c.deps.MLSConfig, info, tree)
	return public, failure.MarkUnusable(err)
}

// DownloadEpoch returns the validated public state of a past epoch.
func (c *Client) DownloadEpoch(ctx context.Context, epoch uint64) (*mls.PublicGroup, error) {
	request := &korvelv1.GetTreeRequest{Epoch: epoch}
	response, err := c.Call(ctx, &korvelv1.Request{Body: &korvelv1.Request_GetTree{GetTree: request}})
	if err != nil {
		return nil, err
	}
	public, err := c.BuildPublicGroup(ctx, response.GetTree().GetGroupInfo(), response.GetTree().GetTree())
	if err == nil && public.Epoch() != epoch {
		return nil, fmt.Errorf("%w: GroupInfo has epoch %d, expected %d", failure.ErrInvalidResponse, public.Epoch(), epoch)
	}
	return public, err
}
