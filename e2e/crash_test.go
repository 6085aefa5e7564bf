package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline/client"
	"harborline/tools/slow"
)

func TestSavedWriteSurvivesOneFailure(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	for _, c := range []struct {
		name string
		host bool
		fail func(...*peer)
	}{
		{"author killed", false, kill},
		{"author wiped", false, wipe},
		{"host killed", true, kill},
		{"host wiped", true, wipe},
	} {
		t.Run(c.name, func(t *testing.T) {
			hosts, people := network(t, 1, 2)
			host, author, reader := hosts[0], people[0], people[1]
			author.run("space", "create", "desk")
			author.grant(reader, "desk", client.Read)
			first := author.put("desk:first.md", "first", client.Saved)
			reader.reads("desk:first.md", "first")
			stop(reader)

			victim := author
			if c.host {
				victim = host
			}
			text := prose(600 << 10)
			w := author.put("desk:story.md", text, client.Saved)
			c.fail(victim)

			// The one copy that is left is enough.
			start(reader)
			reader.reads("desk:story.md", text)
			stop(reader)
			start(victim)
			victim.holdsExactly(first, w)
			author.reads("desk:story.md", text)
		})
	}
}

func TestWriteAloneIsOnlyLocal(t *testing.T) {
	hosts, people := network(t, 1, 1)
	host, author := hosts[0], people[0]
	author.run("space", "create", "desk")
	first := author.put("desk:first.md", "first", client.Saved)
	kill(host)

	o := author.feed("on a train", "--json", "put", "-", "desk:notes.md", "--timeout", "500ms")
	w := decode[client.Written](t, o.stdout)
	if o.code != 3 || w.State != client.Local || !strings.Contains(o.stderr, "hint:") {
		t.Fatal(o)
	}
	kill(author)
	start(author)
	author.reads("desk:notes.md", "on a train")
	if space := author.status().Spaces[0]; space.Unsaved == 0 || space.State == client.InSync {
		t.Errorf("status: %+v", space)
	}

	start(host)
	host.holdsExactly(first, w)
	eventually(t, func() error {
		if space := author.status().Spaces[0]; space.Unsaved != 0 || space.State != client.InSync {
			return fmt.Errorf("status: %+v", space)
		}
		return nil
	})
}

func TestWipedHostAndLaptopBecomeWhole(t *testing.T) {
	hosts, people := network(t, 3, 2)
	laptop, colleague := people[0], people[1]
	laptop.run("space", "create", "own")
	laptop.run("group", "create", "own/inner")
	colleague.run("space", "create", "theirs")
	colleague.grant(laptop, "theirs", client.Write)
	texts := map[string]string{"own:a.md": prose(300 << 10), "own/inner:b.md": "in a group", "theirs:c.md": "a colleague's"}
	writes := []client.Written{
		laptop.put("own:a.md", texts["own:a.md"], client.Replicated),
		laptop.put("own/inner:b.md", texts["own/inner:b.md"], client.Replicated),
		colleague.put("theirs:c.md", texts["theirs:c.md"], client.Replicated),
	}
	laptop.reads("theirs:c.md", texts["theirs:c.md"])
	stop(colleague)

	wipe(hosts[0], laptop)
	start(hosts[0], laptop)
	for doc, text := range texts {
		laptop.reads(doc, text)
	}
	laptop.holdsExactly(writes...)
	hosts[0].holdsExactly(writes...)
	laptop.put("theirs:d.md", "writing again", client.Replicated)
}

func TestAllHostsRestartAtOnce(t *testing.T) {
	slow.Test(t)
	hosts, people := network(t, 3, 2)
	owner, reader := people[0], people[1]
	owner.run("space", "create", "desk")
	owner.grant(reader, "desk", client.Write)
	owner.put("desk:first.md", "first", client.Replicated)
	reader.reads("desk:first.md", "first")
	stop(reader)
	owner.put("desk:second.md", "second", client.Replicated)

	// No owner is there to tell the hosts that they are current.
	stop(owner)
	kill(hosts...)
	start(hosts...)
	start(reader)
	reader.reads("desk:second.md", "second")
	reader.put("desk:third.md", "third", client.Replicated)
}

func TestVerifyRepairsDamage(t *testing.T) {
	_, people := network(t, 1, 1)
	author := people[0]
	author.run("space", "create", "desk")
	text := prose(1 << 20)
	author.put("desk:story.md", text, client.Replicated)
	stop(author)

	store, largest := filepath.Join(author.Home, "store"), ""
	files := readTree(t, store)
	for name := range files {
		if len(files[name]) > len(files[largest]) {
			largest = name
		}
	}
	damaged := []byte(files[largest])
	damaged[600<<10] ^= 1
	must(t, os.WriteFile(filepath.Join(store, largest), damaged, 0o600))

	start(author)
	if o := author.try("get", "desk:story.md"); o.code == 0 && o.stdout != text {
		t.Fatal("damaged content was passed off as good")
	}
	eventually(t, func() error {
		if o := author.try("verify"); o.code != 0 {
			return fmt.Errorf("verify: %v", o)
		}
		return nil
	})
	author.reads("desk:story.md", text)
	if v := ask[client.Verified](author, "verify"); v.Damaged != 0 || v.Checked == 0 {
		t.Errorf("after the repair: %+v", v)
	}
}
