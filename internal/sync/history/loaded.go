package history

import (
	"weak"

	"harborline/internal/base/collect"
	"harborline/internal/sync/item"
	"harborline/internal/sync/pace"
)

// loaded finds the archived entries that are still in use, so that an item never has two. It keeps none of them in
// memory. It is in shards, so that dropping those that have been collected takes little time at once.
type loaded struct {
	shards []loadedShard
	// next is the shard to prune next.
	next int
}

type loadedShard struct {
	byID    map[item.ID]weak.Pointer[Entry]
	pruneAt int
}

func (l *loaded) shard(id item.ID) *loadedShard {
	if l.shards == nil {
		l.shards = make([]loadedShard, loadedShards)
	}
	return &l.shards[id[0]%loadedShards]
}

func (l *loaded) get(id item.ID) *Entry { return l.shard(id).byID[id].Value() }

func (l *loaded) remove(id item.ID) { delete(l.shard(id).byID, id) }

func (l *loaded) add(e *Entry) {
	shard := l.shard(e.ID)
	if collect.Put(&shard.byID, e.ID, weak.Make(e)); len(shard.byID) >= shard.pruneAt {
		shard.prune(nil)
	}
}

// removeIf takes out those that pass a test.
func (l *loaded) removeIf(test func(*Entry) bool) {
	for i := range l.shards {
		l.shards[i].prune(test)
	}
}

// pruneSome prunes a few shards, in turn.
func (l *loaded) pruneSome() {
	for budget, left := pace.BacklogPage, len(l.shards); budget > 0 && left > 0; left-- {
		budget -= len(l.shards[l.next].byID)
		l.shards[l.next].prune(nil)
		l.next = (l.next + 1) % loadedShards
	}
}

// prune makes a new map, since a map never gives back its room. The test may be nil.
func (shard *loadedShard) prune(unwanted func(*Entry) bool) {
	old := shard.byID
	shard.byID = nil
	for id, p := range old {
		if e := p.Value(); e != nil && (unwanted == nil || !unwanted(e)) {
			collect.Put(&shard.byID, id, p)
		}
	}
	shard.pruneAt = 2*len(shard.byID) + pace.BacklogPage/loadedShards
}
