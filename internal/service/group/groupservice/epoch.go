package groupservice

import (
	"sync"

	"korvel.example/korvel/internal/service/group"
)

// epochCache holds the newest decoded epoch of recently used groups. It receives only applied
// epochs, whose public state never changes, so an entry is valid in any term.
type epochCache struct {
	mutex   sync.Mutex
	entries *group.Cache[*group.Epoch]
}

func (c *epochCache) getNewestEpoch(id group.ID) *group.Epoch {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	epoch, _ := c.entries.Get(id)
	return epoch
}

func (c *epochCache) storeEpoch(id group.ID, epoch *group.Epoch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached, found := c.entries.Peek(id); !found || cached.Public.Epoch() < epoch.Public.Epoch() {
		c.entries.Put(id, epoch, epoch.EstimateBytes())
	}
}

// loadEpoch returns an applied epoch of the group.
func (c *call) loadEpoch(number uint64) (*group.Epoch, error) {
	if epoch := c.epochs.getNewestEpoch(c.id); epoch != nil && epoch.Public.Epoch() == number {
		return epoch, nil
	}
	var stored *group.StoredEpoch
	if err := c.readSnapshot(func(view *group.View) (err error) {
		stored, err = view.ReadEpoch(c.id, number)
		return err
	}); err != nil {
		return nil, err
	}
	epoch, err := c.admitter.DecodeEpoch(stored)
	if err == nil {
		c.epochs.storeEpoch(c.id, epoch)
	}
	return epoch, err
}
