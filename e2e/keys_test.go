package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"harborline/client"
	"harborline/internal/app/local/home"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/seal"
	"harborline/internal/identity"
	product "harborline/internal/peer"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/internal/sync/store"
)

// A removed editor who is handed a host's whole disk still cannot read what came after.
func TestOldKeysDoNotOpenLaterWrites(t *testing.T) {
	hosts, people := network(t, 1, 3)
	host, owner, editor, colleague := hosts[0], people[0], people[1], people[2]
	space := ask[client.Space](owner, "space", "create", "desk").Space
	owner.grant(editor, "desk", client.Write)
	owner.grant(colleague, "desk", client.Write)
	before := owner.put("desk:story.md", "before", client.Replicated)
	editor.reads("desk:story.md", "before")
	owner.run("revoke", editor.Person, "desk", "--yes")
	byOwner := owner.put("desk:story.md", "after", client.Replicated)
	colleague.reads("desk:story.md", "after")
	byColleague := colleague.put("desk:other.md", "after too", client.Replicated)
	stop(host)

	disk := seize(host, space)
	if !disk.opens(editor, before) || !disk.opens(owner, byOwner) || !disk.opens(colleague, byColleague) {
		t.Fatal("this test cannot open even what it should")
	}
	if disk.opens(editor, byOwner) || disk.opens(editor, byColleague) {
		t.Error("the removed editor's keys open a later version")
	}
}

// seized is the root scope of one space, as a stopped peer's disk has it.
type seized struct {
	t      *testing.T
	node   *replicate.Node
	domain seal.Domain
}

func seize(p *peer, space string) seized {
	id, err := authority.ParseSpaceID(space)
	must(p.t, err)
	log, err := store.Open(store.OS, product.StoreDir(p.Home))
	must(p.t, err)
	p.t.Cleanup(func() { _ = log.Close() })
	node, err := replicate.Open(replicate.Config{Device: secret(p, filepath.Join(p.Home, home.DeviceFile), identity.ParseDevice), Community: true, Store: log})
	must(p.t, err)
	return seized{p.t, node, seal.Domain{Purpose: seal.ForEpoch, Space: id, Scope: id.Root()}}
}

func secret[T any](p *peer, file string, parse func([]byte) (T, error)) T {
	text, err := os.ReadFile(file)
	must(p.t, err)
	key, err := parse(text)
	must(p.t, err)
	return key
}

func (s seized) items(kind item.Kind) []*item.Item {
	var all []*item.Item
	for _, id := range s.node.Reader.Items(s.domain.Space, s.domain.Scope, kind) {
		it, err := s.node.Reader.Item(s.domain.Space, id)
		must(s.t, err)
		all = append(all, it)
	}
	return all
}

// secrets tries p's device and recovery keys on every envelope, whoever it is
// for, and follows the links from each epoch that opens to those before it.
func (s seized) secrets(p *peer) map[item.ID]*seal.Secret {
	keys := []seal.Recipient{secret(p, filepath.Join(p.Home, home.DeviceFile), identity.ParseDevice), secret(p, p.RecoveryFile(), identity.ParseRecovery)}
	found, parsed := map[item.ID]*seal.Secret{}, map[item.ID]seal.Epoch{}
	epochs := s.items(item.Epoch)
	for _, it := range epochs {
		epoch, err := seal.ParseEpoch(it.Sealed, len(it.Parents))
		must(s.t, err)
		parsed[it.ID] = epoch
		for _, key := range keys {
			if opened, err := epoch.Open(s.domain, key); err == nil {
				found[it.ID] = opened
			}
			for _, envelope := range s.items(item.Envelope) {
				if opened, err := s.domain.OpenEnvelope(epoch.Commitment, envelope.Sealed, key); err == nil {
					found[it.ID] = opened
				}
			}
		}
	}
	for range epochs {
		for _, it := range epochs {
			for i, parent := range it.Parents {
				if found[it.ID] == nil {
					break
				}
				if opened, err := s.domain.OpenLink(parsed[parent].Commitment, parsed[it.ID].Links[i], found[it.ID]); err == nil {
					found[parent] = opened
				}
			}
		}
	}
	return found
}

func (s seized) opens(p *peer, w client.Written) bool {
	for _, version := range s.items(item.Version) {
		if version.ID.String() != w.Version {
			continue
		}
		for _, key := range s.secrets(p) {
			if _, err := document.Open(version, key); err == nil {
				return true
			}
		}
		return false
	}
	s.t.Fatalf("the disk lacks version %s", w.Version)
	return false
}
