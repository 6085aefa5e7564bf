package vault

import (
	"maps"
	"math"
	"slices"
	"strings"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

// Every removal makes an epoch, so in an old scope most of them open only history. A newcomer is therefore
// also given the epochs that are in use, and its envelope for the latest names those. A host sends the rest last.
// For readers who return after many removals, an admin that makes an epoch now and then names them in an envelope to itself.

// TimesTopic begins the topics of notes that say when access changed. A newcomer can do without them at first.
const TimesTopic = "times/"

const (
	// manyEpochs is how many a scope has before that is done, and historyShare the least multiple of those in use that it must have.
	manyEpochs   = 32
	historyShare = 4
	// maxSurveyed is the most documents that a grant looks through, and fewDevices the most devices for which it does.
	maxSurveyed = 4096
	fewDevices  = 16
)

// nameEpochsInUse does so for one epoch in manyEpochs. In a large scope that would take too many envelopes.
func (s *scope) nameEpochsInUse(latest *tip) error {
	due, me := false, s.v.me
	s.withKeys(func(k *keyring) { due = len(k.epochs)%manyEpochs == 0 && latest.maker == me })
	if !due || !s.isAdmin(me) || s.countReaders(maxPromptReaders+1) > maxPromptReaders || s.sentBefore(latest.id, me) {
		return nil
	}
	var named []item.ID
	for _, t := range s.epochsInUse() {
		if err := s.sendEnvelopes(t, s.withoutLastingEnvelope(t)); err != nil {
			return err
		}
		named = append(named, t.id)
	}
	if len(named) == 0 {
		return nil
	}
	return s.sendEnvelope(latest, named, me, false)
}

// withoutLastingEnvelope returns the readers whose envelopes for an epoch were all made before the next epoch. Hosts soon drop those.
func (s *scope) withoutLastingEnvelope(t *tip) []identity.DeviceID {
	next := uint64(math.MaxUint64)
	s.withKeys(func(k *keyring) {
		for _, e := range k.epochs {
			if e.rank > k.epochs[t.id].rank {
				next = min(next, e.rank)
			}
		}
	})
	return slices.DeleteFunc(s.readers(), func(reader identity.DeviceID) bool {
		return reader == t.maker || slices.ContainsFunc(s.v.node.Reader.Envelopes(s.Space, t.id, reader), func(id item.ID) bool {
			envelope, err := s.item(item.Envelope, id)
			return err == nil && envelope.Rank > next
		})
	})
}

// epochsInUse returns those of the documents' heads and of the latest notes, but for the tips.
// It returns none if they are not known, or if singling them out would save a newcomer little.
func (s *scope) epochsInUse() (inUse []*tip) {
	most := 0
	s.withKeys(func(k *keyring) {
		if len(k.epochs) >= manyEpochs && len(k.locked) == 0 {
			most = min(len(k.epochs)/historyShare, item.MaxLinks)
		}
	})
	if most == 0 || len(s.latestHorizons()) > 0 || !s.v.node.Freshness(s.Space, s.ID).State.Current() { // An inventory may be under any epoch.
		return nil
	}
	used := map[item.ID]bool{}
	s.withNotes(func(x *noteIndex) {
		for topic, notes := range x.topics {
			for _, note := range notes {
				if !strings.HasPrefix(topic, TimesTopic) {
					used[note.epoch] = true
				}
			}
		}
	})
	docs := s.v.node.Latest.Documents(s.Space, s.ID)
	if len(docs) > maxSurveyed {
		return nil
	}
	for _, doc := range docs {
		for _, head := range doc.Heads {
			it, err := s.item(item.Version, head)
			if err != nil || len(used) > most {
				return nil
			}
			used[it.Epoch] = true
		}
	}
	if len(used) > most {
		return nil
	}
	s.withKeys(func(k *keyring) {
		for _, id := range codec.SortIDs(slices.Collect(maps.Keys(used))) {
			if e := k.epochs[id]; e != nil && e.secret != nil && !slices.ContainsFunc(k.tips, func(t *tip) bool { return t.id == id }) {
				inUse = append(inUse, e.tip())
			}
		}
	})
	return inUse
}
