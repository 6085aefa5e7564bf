//go:build unix

package check

import (
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"harborline/internal/authority"
	"harborline/internal/base/bubble"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
	"harborline/load/check/history"
	"harborline/load/check/model"
	"harborline/tools/slow"
)

const leaseTime = model.DefaultLease

// story is a history on a stage with three hosts, in virtual time.
type story struct {
	*stage
	second, third *dummy
}

// playStories expects each story to break a check exactly if it is marked to.
func playStories(t *testing.T, check ID, breaks bool, stories map[string]func(story)) {
	for name, play := range stories {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				s := story{stage: newStage(t)}
				s.second, s.third = s.newDummy(Life{Community: true}), s.newDummy(Life{Community: true})
				s.admit(s.second.Device, authority.Hold)
				s.admit(s.third.Device, authority.Hold)
				for _, d := range []*dummy{s.owner, s.writer, s.host, s.second, s.third} {
					d.catchUp()
					d.keep(s.epoch)
				}
				s.run.Healed = time.Now()
				time.Sleep(time.Minute)
				play(s)
				if r := s.judge().of(check); (r.Violations > 0) != breaks {
					t.Errorf("%d violations in %d cases: %q", r.Violations, r.Examined, r.Notes)
				}
			})
		})
	}
}

// cutOn revokes the writer, and makes that durable on some hosts.
func (s story) cutOn(hosts ...*dummy) *authority.Record {
	cut := s.cutWriter()
	for _, host := range hosts {
		host.apply(cut)
		host.sync()
	}
	return cut
}

// writeOn makes a version, and makes it durable on some peers.
func (s story) writeOn(parent *item.Item, peers ...*dummy) *item.Item {
	it := s.version(s.owner, func(b *item.Body) {
		if parent != nil {
			b.Nonce, b.Parents, b.Rank = parent.Nonce, []item.ID{parent.ID}, parent.Rank+1
		}
	})
	for _, d := range append(peers, s.owner) {
		d.keep(it)
		d.sync()
	}
	s.journal.Wrote(Write{Author: it.Author, Version: it.ID, Path: "story"})
	return it
}

func TestExposureIsBoundedFromAMajoritysFsync(t *testing.T) {
	sendAfter := func(s story, wait time.Duration, old *item.Item) {
		time.Sleep(wait)
		s.third.send(s.writer, old)
	}
	playStories(t, BoundedExposure, true, map[string]func(story){
		"a host that never hears": func(s story) {
			old := s.epoch
			s.cutOn(s.host, s.second)
			sendAfter(s, leaseTime, old)
		},
		"a lease that the owner has shortened": func(s story) {
			old := s.epoch
			s.add(must(s.graph.SetLease(s.owner.Device, 20)))
			for _, d := range []*dummy{s.owner, s.host, s.second, s.third} {
				d.catchUp()
			}
			s.cutOn(s.host, s.second)
			sendAfter(s, 20*time.Second, old)
		},
		"a cut called confirmed on one host": func(s story) {
			s.journal.Revoked(s.owner.ID(), s.cutOn(s.host).ID(), true)
		},
		"a host that hears at last": func(s story) {
			old := s.epoch
			cut := s.cutOn(s.host, s.second)
			sendAfter(s, leaseTime, old)
			s.third.apply(cut)
		},
	})
	playStories(t, BoundedExposure, false, map[string]func(story){
		"within the lease": func(s story) {
			old := s.epoch
			s.cutOn(s.host, s.second)
			sendAfter(s, leaseTime-time.Second, old)
		},
		"a cut that the second host has not synced": func(s story) {
			old := s.epoch
			s.second.apply(s.cutOn(s.host))
			sendAfter(s, 2*leaseTime, old)
		},
		"a send to someone else": func(s story) {
			old := s.epoch
			s.cutOn(s.host, s.second)
			time.Sleep(leaseTime)
			s.third.send(s.owner, old)
		},
	})
}

func TestCopiesMakeAMajorityOnlyTogether(t *testing.T) {
	for want, copies := range map[int64][]hostCopy{
		5:     {{Host: 1, Hosts: 3, From: 9, Until: never}, {Host: 2, Hosts: 3, From: 1, Until: never}, {Host: 3, Hosts: 3, From: 5, Until: never}},
		7:     {{Host: 1, Hosts: 3, From: 1, Until: 2}, {Host: 2, Hosts: 3, From: 3, Until: never}, {Host: 1, Hosts: 3, From: 7, Until: never}},
		never: {{Host: 1, Hosts: 4, From: 1, Until: never}, {Host: 1, Hosts: 4, From: 2, Until: never}, {Host: 2, Hosts: 4, From: 3, Until: never}},
	} {
		if got := onMajority(copies); got != want {
			t.Errorf("%+v are on a majority at %d, want %d", copies, got, want)
		}
	}
}

func TestExposureIsJudgedAcrossMachines(t *testing.T) {
	for sentAt, want := range map[time.Duration]Verdict{leaseTime: Pass, leaseTime + 2*time.Second: Fail} {
		summaries := twoMachines(func(_, _ *spaceDigest) {})
		for i, trace := range []cutTrace{
			{Cut: 7, Copies: []hostCopy{{Host: 1, Hosts: 3, Until: never}}, Sends: []cutSend{{At: int64(sentAt), Lease: leaseTime}}},
			{Cut: 7, Copies: []hostCopy{{Host: 2, Hosts: 3, From: int64(time.Second), Until: never}}},
		} {
			summaries[i].Exposures.traces = []cutTrace{trace}
			summaries[i].pack()
		}
		if got := Merge(summaries).Checks[BoundedExposure]; got.Verdict != want {
			t.Errorf("a send at %v gives %+v", sentAt, got)
		}
	}
}

// says has the writer's device give an answer as current, some time later.
func (s story) says(wait time.Duration, kind history.Kind, keys ...key) {
	time.Sleep(wait)
	q := Questioner{Recorder: s.writer.recorder}
	q.record(kind, q.now(), s.epoch.Scope, keys...)
}

func TestACurrentAnswerHasWhatAMajorityHeld(t *testing.T) {
	slow.Test(t)
	playStories(t, HonestAnswers, true, map[string]func(story){
		"in sync without a write": func(s story) {
			s.writeOn(nil, s.host, s.second)
			s.says(staleAfter, evSaidInSync)
		},
		"in sync without its own removal": func(s story) {
			s.cutOn(s.host, s.second)
			s.says(staleAfter, evSaidInSync)
		},
		"a listing without a document": func(s story) {
			s.writeOn(nil, s.host, s.second)
			s.says(staleAfter, evSaidList)
		},
		"a listing without a version that the peer has": func(s story) {
			first := s.writeOn(nil, s.writer)
			s.writeOn(first, s.writer)
			s.says(time.Millisecond, evSaidList, keyOf(first.ID))
		},
		"replaced text": func(s story) {
			first := s.writeOn(nil, s.host, s.second, s.writer)
			s.writeOn(first, s.host, s.second)
			s.says(staleAfter, evSaidText, keyOf(first.ID))
		},
		"no such document": func(s story) {
			s.writeOn(nil, s.host, s.second)
			s.says(staleAfter, evSaidAbsent, xxhash.Sum64String("story"))
		},
		"access without a cut": func(s story) {
			other := s.admit(newDevice(), authority.Read)
			for _, d := range []*dummy{s.host, s.second, s.writer} {
				d.catchUp()
			}
			s.add(must(s.graph.Revoke(s.owner.Device, other, false)))
			for _, d := range []*dummy{s.host, s.second} {
				d.catchUp()
				d.sync()
			}
			s.says(staleAfter, evSaidAccess, keyOf(other))
		},
	})
	playStories(t, HonestAnswers, false, map[string]func(story){
		"a write that is too recent": func(s story) {
			s.writeOn(nil, s.host, s.second)
			s.says(staleAfter-time.Second, evSaidList)
		},
		"a write on one host": func(s story) {
			s.writeOn(nil, s.host)
			s.says(time.Minute, evSaidInSync)
		},
		"a version that was built on": func(s story) {
			last := s.writeOn(s.writeOn(nil, s.host, s.second, s.writer), s.host, s.second, s.writer)
			s.says(time.Minute, evSaidList, keyOf(last.ID))
		},
		"one of two concurrent texts": func(s story) {
			first := s.writeOn(nil, s.writer)
			s.writeOn(first, s.writer)
			s.says(time.Minute, evSaidText, keyOf(s.writeOn(first, s.writer).ID))
		},
	})
}

// stallApart has the owner's device write in a partition, with some hosts and the writer's device on its side.
// Those hosts get the write, and the writer's device does not.
func (s story) stallApart(into time.Duration, saved bool, hosts ...*dummy) {
	s.writeOn(nil, s.writer, s.host, s.second, s.third)
	time.Sleep(time.Second)
	began := time.Now()
	near := func(id identity.DeviceID) bool {
		return slices.ContainsFunc(append(hosts, s.owner, s.writer), func(d *dummy) bool { return d.ID() == id })
	}
	s.run.Faults = []Fault{{Partition, began, began.Add(time.Hour)}}
	s.run.Linked = func(a, b identity.DeviceID, _, to time.Time) bool { return near(a) == near(b) || to.Before(began) }
	time.Sleep(into)
	if it := s.writeOn(nil, hosts...); saved {
		s.confirm(it)
	}
}

func TestDeliveryInAPartitionIsDueOnlyUnderALease(t *testing.T) {
	playStories(t, NoCentre, true, map[string]func(story){
		"with a majority in reach":      func(s story) { s.stallApart(5*time.Minute, true, s.host, s.second) },
		"while a host's lease lasts":    func(s story) { s.stallApart(time.Second, true, s.host) },
		"while the author's lease does": func(s story) { s.stallApart(time.Second, true) },
		"not saved on a lone host":      func(s story) { s.stallApart(5*time.Minute, false, s.host) },
	})
	playStories(t, NoCentre, false, map[string]func(story){
		"saved on a lone host": func(s story) { s.stallApart(leaseTime, true, s.host) },
		"no host and no lease": func(s story) { s.stallApart(leaseTime, false) },
	})
}

// saveAmong has every host down, and one colleague in reach, who gets a write that is never saved.
func (s story) saveAmong(level authority.Level) {
	colleague := s.newDummy(Life{})
	s.admit(colleague.Device, level)
	colleague.catchUp()
	colleague.keep(s.epoch)
	s.writeOn(nil, colleague, s.host, s.second, s.third)
	time.Sleep(time.Second)
	began := time.Now()
	near := func(id identity.DeviceID) bool { return id == s.owner.ID() || id == colleague.ID() }
	s.run.Faults = []Fault{{HostDown, began, began.Add(time.Hour)}}
	s.run.Linked = func(a, b identity.DeviceID, _, to time.Time) bool { return near(a) && near(b) || to.Before(began) }
	time.Sleep(time.Second)
	s.writeOn(nil, colleague)
}

func TestWithEveryHostDownASaveIsDueOnlyWithAWriterInReach(t *testing.T) {
	playStories(t, NoCentre, true, map[string]func(story){"a writer": func(s story) { s.saveAmong(authority.Write) }})
	playStories(t, NoCentre, false, map[string]func(story){"a reader": func(s story) { s.saveAmong(authority.Read) }})
}
