package vault

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/seal"
	"harborline/internal/identity"
	"harborline/internal/sync/item"
)

func TestOldKeysDoNotOpenWhatFollowsARevocation(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		leaver, writer := r.hire(authority.Write), r.hire(authority.Write)
		before := leaver.put(r.root, "before", "old")
		oldKey := ok(ok(leaver.scope(r.root)).secret(leaver.epochOf(before)))
		r.settle()
		r.owner.revoke(leaver, r.root)
		r.settle()
		after := ok(writer.node.Reader.Item(r.root.Space, writer.put(r.root, "after", "new").Version))
		if _, err := document.Open(after, oldKey); err == nil {
			t.Error("the old key opens a later version")
		}
		epoch := ok(writer.node.Reader.Item(r.root.Space, after.Epoch))
		if epoch.Author != r.owner.me || writer.count(r.root, item.Epoch) != 2 {
			t.Error("the writer did not use the revoker's epoch")
		}
		for _, outsider := range []seal.Recipient{leaver.device, leaver.recovery, r.host.device} {
			if _, err := ok(seal.ParseEpoch(epoch.Sealed, 1)).Open(ok(writer.scope(r.root)).domain(seal.ForEpoch), outsider); err == nil {
				t.Error("the new epoch is sealed to somebody who may not read")
			}
		}
		sent := r.host.count(r.root, item.Envelope)
		if len(r.host.node.Reader.Envelopes(r.root.Space, epoch.ID, leaver.me)) > 0 {
			t.Error("the leaver has an envelope for the new epoch")
		}
		made := r.owner.count(r.root, item.Envelope)
		r.check(r.owner.Supply(r.root.Space, []identity.DeviceID{leaver.me, r.host.me}))
		r.check(r.owner.Rekey(r.root.Space))
		if r.owner.count(r.root, item.Envelope) != made || r.owner.count(r.root, item.Epoch) != 2 {
			t.Error("a key went to a device that may not read, or was replaced for nothing")
		}

		newcomer := r.hire(authority.Read)
		newcomer.expect(r.root, "before", "old")
		newcomer.expect(r.root, "after", "new")
		if n := r.host.count(r.root, item.Envelope) - sent; n != 1 {
			t.Errorf("all of history took %d envelopes", n)
		}
	})
}

func TestConcurrentRevocationsNeedAThirdKey(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		admin, a, b := r.hire(authority.Admin), r.hire(authority.Read), r.hire(authority.Read)
		r.owner.put(r.root, "first", "0")
		r.settle()
		admin.setOffline(true)
		r.owner.revoke(a, r.root)
		admin.revoke(b, r.root)
		one, two := r.owner.put(r.root, "one", "1"), admin.put(r.root, "two", "2")
		admin.setOffline(false)
		r.settle()
		third := admin.put(r.root, "three", "3")
		if e := admin.epochOf(third); e == admin.epochOf(one) || e == admin.epochOf(two) {
			t.Error("wrote under a key that one of the removed has")
		}
		r.settle()
		newcomer := r.hire(authority.Read)
		for i, path := range []string{"first", "one", "two", "three"} {
			newcomer.expect(r.root, path, fmt.Sprint(i))
		}
	})
}

// Whichever of the granter and the epoch's maker is the last to connect must
// leave an envelope, because the newcomer comes when both are away.
func TestGrantConcurrentWithAnEpoch(t *testing.T) {
	for _, last := range []string{"granter", "maker"} {
		t.Run(last, func(t *testing.T) {
			story(t, func(_ *testing.T, r *newsroom) {
				granter, maker, leaver, newcomer := r.hire(authority.Admin), r.owner, r.hire(authority.Read), r.person()
				maker.put(r.root, "a", "old")
				r.settle()
				early, late := maker, granter
				if last == "maker" {
					early, late = granter, maker
				}
				late.setOffline(true)
				newcomer.setOffline(true)
				granter.grant(newcomer, r.root, authority.Read)
				maker.revoke(leaver, r.root)
				maker.put(r.root, "a", "new")
				r.settle()
				early.setOffline(true)
				late.setOffline(false)
				r.settle()
				late.setOffline(true)
				newcomer.setOffline(false)
				r.settle()
				newcomer.expect(r.root, "a", "new")
			})
		})
	}
}

func TestVersionBecomesReadableWhenItsKeyArrives(t *testing.T) {
	for _, restart := range []bool{false, true} {
		t.Run(fmt.Sprint("restart=", restart), func(t *testing.T) {
			story(t, func(t *testing.T, r *newsroom) {
				helper, newcomer := r.hire(authority.Read), r.person()
				e := r.owner.put(r.root, "a", "text")
				ok(r.owner.SetNote(r.root, "name", []byte("Desk")))
				r.settle()
				helper.setOffline(true)
				r.owner.stop()
				// The owner's Node, with nothing that supplies keys.
				r.owner.mute = true
				r.owner.start()
				r.owner.grantCard(newcomer.device.Card(), r.root, authority.Read)
				newcomer.join()
				r.settle()
				if restart {
					newcomer.restart()
					r.settle()
				}
				_, err := newcomer.Open(r.root, e.Resource, item.ID{})
				if !errors.Is(err, ErrNoKey) || ok(newcomer.List(r.root)).Locked != 1 || newcomer.sawReadable(e.Version) != 0 {
					t.Fatalf("without the key: %v", err)
				}
				if _, err := newcomer.Lookup(r.root, "a"); !errors.Is(err, ErrNotFound) || len(ok(newcomer.Notes(r.root, "name"))) != 0 {
					t.Fatalf("without the key: %v", err)
				}
				helper.setOffline(false)
				r.settle()
				newcomer.expect(r.root, "a", "text")
				noted := newcomer.saw(func(e Event) bool { return e.Kind == NoteChanged })
				if newcomer.sawReadable(e.Version) != 1 || len(noted) == 0 || len(ok(newcomer.Notes(r.root, "name"))) != 1 {
					t.Errorf("with the key: %d Readable, %d NoteChanged", newcomer.sawReadable(e.Version), len(noted))
				}
			})
		})
	}
}

func TestBadEpochsAndEnvelopesLockNobodyOut(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		vandal, writer, newcomer := r.hire(authority.Read), r.hire(authority.Write), r.person()
		first := r.owner.put(r.root, "a", "one")
		r.settle()
		good, domain := r.owner.epochOf(first), ok(vandal.scope(r.root)).domain(seal.ForEpoch)
		epoch := func(sealed []byte) {
			vandal.forge(r.root, item.Epoch, func(b *item.Body) { b.Parents, b.Sealed = []item.ID{good}, sealed })
		}
		epoch([]byte("garbage"))
		epoch(domain.NewSecret().Epoch([]*seal.Secret{domain.NewSecret()}, nil))
		// One that claims to seal the good epoch, and does not.
		epoch(domain.NewSecret().Epoch([]*seal.Secret{domain.NewSecret()}, []identity.EncryptionKey{r.owner.device.EncryptionKey()}))
		// One that does, but that only the writer can open.
		epoch(domain.NewSecret().Epoch([]*seal.Secret{ok(ok(vandal.scope(r.root)).secret(good))}, []identity.EncryptionKey{writer.device.EncryptionKey()}))
		r.settle()
		writer.put(r.root, "b", "two")

		r.owner.grantCard(newcomer.device.Card(), r.root, authority.Read)
		r.settle()
		for _, id := range vandal.node.Reader.Items(r.root.Space, r.root.ID, item.Epoch) {
			vandal.forge(r.root, item.Envelope, func(b *item.Body) { b.Epoch, b.To, b.Sealed = id, newcomer.me, noise(1, seal.EnvelopeSize) })
		}
		newcomer.join()
		r.settle()
		for _, m := range []*member{r.owner, newcomer} {
			m.expect(r.root, "a", "one")
			m.expect(r.root, "b", "two")
		}
		r.settle()
		before := r.host.count(r.root, item.Envelope)
		if r.settle(); r.host.count(r.root, item.Envelope) != before {
			t.Error("asking for keys that nobody has makes envelopes without end")
		}
	})
}

func TestLargeScopeGetsEnvelopesAfterTheWrite(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		const crowd = envelopeRun + 20
		reader := r.hire(authority.Read)
		for range crowd {
			r.owner.grantCard(identity.NewDevice(identity.NewRecovery()).Card(), r.root, authority.Read)
		}
		r.owner.stop()
		r.owner.mute = true
		r.owner.start()
		e := r.owner.put(r.root, "a", "text")
		r.settle()
		if r.host.count(r.root, item.Version) != 1 || r.host.count(r.root, item.Envelope) != 0 {
			t.Fatal("the write waited for the envelopes")
		}
		reader.setOffline(true)
		r.owner.stop()
		r.owner.mute = false
		r.owner.start() // and finds the fan-out unfinished
		r.settle()
		reader.setOffline(false)
		r.settle()
		reader.expect(r.root, "a", "text")
		epoch := ok(reader.node.Reader.Item(r.root.Space, reader.epochOf(e)))
		if all, own := r.host.count(r.root, item.Envelope), reader.count(r.root, item.Envelope); all != crowd+1 || own != 1 || len(epoch.Raw) > 1024 {
			t.Errorf("%d envelopes in all; a reader fetched %d and an epoch of %d bytes", all, own, len(epoch.Raw))
		}
	})
}

func TestRecoveryKeyIsNeededOnlyOnce(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		r.owner.put(r.root, "a", "private")
		r.owner.put(r.public, "story", "first")
		r.settle()
		r.owner.stop()
		fresh := r.newMember(r.owner.recovery)
		fresh.start()
		r.host.record(func(g *authority.Graph) ([]*authority.Record, error) {
			record, _ := g.Enrol(fresh.device.Chain())
			return []*authority.Record{record}, nil
		})
		fresh.join()
		r.settle()
		if ok(fresh.List(r.root)).Locked != 1 {
			t.Fatal("readable without a key")
		}
		fresh.Recover(fresh.recovery)
		fresh.Recover(nil)
		fresh.restart()
		fresh.expect(r.root, "a", "private")
		fresh.put(r.public, "story", "second")
	})
}

func TestPublicDocumentsAreSignedByAdminsOnly(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		writer, leaver := r.hire(authority.Write), r.hire(authority.Admin)
		draft := writer.put(r.root, "private-name", "the story")
		r.settle()
		first := ok(r.owner.Put(t.Context(), r.public, Write{Path: "story"}, ok(r.owner.Open(r.root, draft.Resource, item.ID{}))))
		later := r.hire(authority.Admin)
		second := later.put(r.public, "story", "the story, corrected")
		r.settle()

		// An outsider has the resource ID, and whatever a host says.
		s := ok(r.host.scope(r.public))
		var serial document.Serial
		for e, want := range map[*Entry]string{&first: "the story", &second: "the story, corrected"} {
			proof := ok(s.item(item.Version, e.Version)).Proof()
			p := ok(document.VerifyProof(first.Resource, proof))
			if text := ok(io.ReadAll(p.NewReader(blobs{s, first.Resource}))); string(text) != want || p.Serial == serial {
				t.Errorf("read %q with serial %d", text, p.Serial)
			}
			serial = p.Serial
			if bytes.Contains(proof, []byte("private-name")) || bytes.Contains(proof, e.Author[:]) {
				t.Error("the proof names the draft or the publisher")
			}
		}

		keyFor := func(m *member, e Entry) error {
			public := ok(m.scope(r.public))
			_, err := public.publicKey(ok(s.version(e.Resource, e.Version)), [32]byte{}, nil)
			return err
		}
		if _, err := writer.Put(t.Context(), r.public, Write{Path: "story"}, strings.NewReader("x")); !errors.Is(err, ErrForbidden) || keyFor(writer, first) == nil {
			t.Errorf("a writer can sign: %v", err)
		}
		r.owner.grant(leaver, r.root, authority.Write)
		r.owner.record(func(g *authority.Graph) ([]*authority.Record, error) {
			for _, grant := range g.GrantsTo(authority.Audience{Person: leaver.device.Person()}) {
				if grant.Level == authority.Admin {
					record, err := g.Revoke(r.owner.device, grant.ID, false)
					return []*authority.Record{record}, err
				}
			}
			return nil, errors.New("no admin grant")
		})
		next := r.owner.put(r.public, "next", "another story")
		r.settle()
		if keyFor(leaver, next) == nil || keyFor(later, next) != nil {
			t.Error("a former admin can sign a new document, or a present one cannot")
		}
	})
}

func TestEachOfSeveralNewEpochsIsSealedToEveryoneOnlyByItsMaker(t *testing.T) {
	story(t, func(t *testing.T, r *newsroom) {
		makers := []*member{r.hire(authority.Write), r.hire(authority.Write), r.hire(authority.Write)}
		for range maxPromptReaders {
			r.owner.grantCard(identity.NewDevice(identity.NewRecovery()).Card(), r.root, authority.Read)
		}
		r.settle()
		for _, m := range makers {
			m.setOffline(true)
			m.stop()
			m.mute = true
			m.start()
			m.put(r.root, m.me.String(), "text")
		}
		for _, m := range makers { // Each has the others' epochs before its own fan-out.
			m.setOffline(false)
		}
		r.settle()
		for _, m := range makers {
			r.check(m.Supply(r.root.Space, []identity.DeviceID{makers[0].me, makers[1].me, makers[2].me}))
		}
		r.settle()
		for _, m := range makers {
			m.stop()
			m.mute = false
			m.start()
		}
		r.settle()
		epochs, readers := r.host.count(r.root, item.Epoch), len(ok(r.owner.scope(r.root)).readers())
		if envelopes := r.host.count(r.root, item.Envelope); epochs != len(makers) || envelopes > epochs*(readers+len(makers)) {
			t.Errorf("%d epochs for %d readers have %d envelopes", epochs, readers, envelopes)
		}
	})
}
