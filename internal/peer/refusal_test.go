package peer_test

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/identity"
	"harborline/internal/net/wire"
	"harborline/internal/peer"
	"harborline/tools/crashfs"
	"harborline/tools/testnet"
)

// Delays that outlast the patience with one dial, and with a start.
const (
	moment    = 300 * time.Millisecond
	slowDial  = 2 * time.Second
	slowStart = 4 * time.Second
)

// desk is Ana's space on one host, and Ben, who follows her grants. His disk and network can fail.
type desk struct {
	*testing.T
	host, ana, ben *testnet.Peer
	person         *identity.Recovery
	space          string
	disk           *crashfs.Mem
	network        testnet.Network
}

// atDesks plays scenes, all at once because they mostly wait.
func atDesks(t *testing.T, scenes map[string]func(*desk)) {
	t.Parallel()
	var all sync.WaitGroup
	for name, scene := range scenes {
		all.Go(func() { t.Run(name, func(t *testing.T) { scene(newDesk(t)) }) })
	}
	all.Wait()
}

func newDesk(t *testing.T) *desk {
	d := &desk{T: t, host: testnet.Community(t, 1)[0], person: identity.NewRecovery(), disk: crashfs.New(1)}
	d.ana = testnet.Device(t, "ana", d.host)
	d.space = newSpace(t, d.ana, "desk", d.host).Space
	d.ana.Write("desk:story", "first", client.Replicated)
	d.ben = testnet.New(t, peer.InitOptions{Name: "ben", Recovery: d.person, Settings: client.Settings{FollowStrangers: true}}, d.host)
	d.ben.Config.FS, d.ben.Config.Network = d.disk, &d.network
	d.ben.Start().AwaitStatus("to attach", func(s client.Status) bool { return s.Attached })
	return d
}

// grant returns once the host has the grant and its notice.
func (d *desk) grant(scope string, level client.Level) {
	must(d.ana.Grant(d.Context(), client.GrantRequest{Who: d.ben.Self.Card, Scope: scope, Level: level}))(d.T)
	d.ana.Write(scope+":story", "second", client.Saved)
	d.ana.AwaitStatus("to send the notice", func(s client.Status) bool { return s.Outbox == 0 })
}

// admit returns once Ben has the space, and has dealt with its notice.
func (d *desk) admit(level client.Level) {
	d.grant("desk", level)
	d.ben.AwaitText("desk:story", "second")
}

func (d *desk) remove() {
	must(d.ana.Revoke(d.Context(), client.RevokeRequest{Who: d.ben.Self.Card, Scope: "desk"}))(d.T)
	d.ben.AwaitStatus("to be removed", func(s client.Status) bool { return s.Spaces[0].Removed })
}

func (d *desk) newGroup() string {
	return must(d.ana.CreateGroup(d.Context(), "desk/inquiry"))(d.T).Scope
}

// restartOn starts Ben with an older store. The rest of his home is up to date, so no notice comes again.
func (d *desk) restartOn(disk *crashfs.Mem) {
	d.ben.Stop()
	d.ben.Config.FS = disk
	d.ben.Start()
}

// silence holds up what Ben hears by a protocol, and returns a function that ends that after a delay.
func (d *desk) silence(protocol wire.Protocol) (resumeAfter func(time.Duration)) {
	resume := d.network.Silence(protocol)
	return func(delay time.Duration) { time.AfterFunc(delay, resume) }
}

func (d *desk) put(scope string) error {
	_, err := d.ben.Put(d.Context(), client.Doc{Scope: scope, Path: "story"}, strings.NewReader("third"), local)
	return err
}

// mustPut has one try, which must build on Ana's document.
func (d *desk) mustPut(scope string) {
	d.Helper()
	if err := d.put(scope); err != nil {
		d.Fatal(err)
	}
	if log := must(d.ben.Log(d.Context(), client.Doc{Scope: scope, Path: "story"}))(d.T); len(log) < 2 {
		d.Fatalf("the write made a second document: %+v", log)
	}
}

// mustPutBeforeTheHostIsBack stops everyone. Ben is the first to start again, on an older store.
func (d *desk) mustPutBeforeTheHostIsBack(disk *crashfs.Mem) {
	d.ana.Stop()
	d.host.Stop()
	d.restartOn(disk)
	answer := make(chan error, 1)
	go func() { answer <- d.put("desk") }()
	time.Sleep(slowStart)
	d.host.Start()
	if err := <-answer; err != nil {
		d.Fatal(err)
	}
}

func (d *desk) wantRefusal(scope string, code client.Code, cause string) {
	d.Helper()
	if err := d.put(scope); client.CodeOf(err) != code || !strings.Contains(err.Error(), cause) {
		d.Errorf("%s: got %q, %v; want %q and the cause %q", scope, client.CodeOf(err), err, code, cause)
	}
}

func TestAGrantedDeviceIsNotRefusedWhileItsSpaceIsOnTheWay(t *testing.T) {
	atDesks(t, map[string]func(*desk){
		"records lost, and a slow host": func(d *desk) {
			d.admit(client.Write)
			d.silence(wire.Sync)(slowDial)
			d.restartOn(crashfs.New(2))
			d.mustPut(d.space)
		},
		"records lost, and a host that is starting too": func(d *desk) {
			d.admit(client.Write)
			d.mustPutBeforeTheHostIsBack(crashfs.New(2))
		},
		"records lost from before the grant on": func(d *desk) {
			var early bytes.Buffer
			if err := d.ana.ExportRecords(d.Context(), "desk", &early); err != nil {
				d.Fatal(err)
			}
			must(d.ben.ImportRecords(d.Context(), &early))(d.T)
			old := d.disk.Copy()
			d.admit(client.Write)
			d.mustPutBeforeTheHostIsBack(old)
		},
		"a group's record lost, and a slow host": func(d *desk) {
			d.admit(client.Read)
			d.ben.Stop()
			old, group := d.disk.Copy(), d.newGroup()
			d.ben.Start()
			d.grant("desk/inquiry", client.Write)
			d.ben.AwaitText(group+":story", "second")
			d.ana.Stop()
			d.silence(wire.Sync)(slowDial)
			d.restartOn(old)
			d.mustPut(group)
		},
		"a notice that waits at a slow home peer": func(d *desk) {
			d.ben.Stop()
			d.grant("desk", client.Write)
			d.silence(wire.Mesh)(slowStart)
			d.ben.Start()
			d.mustPut(d.space)
		},
		"a notice on a link that has stalled": func(d *desk) {
			resumeAfter := d.silence(wire.Mesh)
			d.grant("desk", client.Write)
			resumeAfter(moment)
			d.mustPut(d.space)
		},
		"a notice ahead of its space": func(d *desk) {
			resumeAfter := d.silence(wire.Sync)
			d.grant("desk", client.Write)
			resumeAfter(slowDial)
			d.mustPut("desk")
		},
		"a notice ahead of its group": func(d *desk) {
			d.admit(client.Read)
			resumeAfter := d.silence(wire.Sync)
			d.newGroup()
			d.grant("desk/inquiry", client.Write)
			resumeAfter(moment)
			d.mustPut("desk/inquiry")
		},
		"a notice ahead of a higher level": func(d *desk) {
			d.admit(client.Read)
			resumeAfter := d.silence(wire.Sync)
			d.grant("desk", client.Write)
			resumeAfter(moment)
			d.mustPut("desk")
		},
		"a notice ahead of a return": func(d *desk) {
			d.admit(client.Write)
			d.remove()
			resumeAfter := d.silence(wire.Sync)
			d.grant("desk", client.Write)
			resumeAfter(moment)
			d.mustPut("desk")
		},
	})
}

func TestAnOldStoreWaitsForASlowHost(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.admit(client.Read)
	d.ben.Stop()
	d.ana.Write("desk:story", "newer", client.Saved)
	d.ana.Stop()
	d.silence(wire.Sync)(slowDial)
	if got := must(d.ben.Start().ReadAll(t.Context(), testnet.Doc("desk:story"), ""))(t); string(got) != "newer" {
		t.Errorf("it read %q", got)
	}
}

func TestAPowerCutLosesNoSpace(t *testing.T) {
	atDesks(t, map[string]func(*desk){
		"named by the person's list": func(d *desk) {
			phone := testnet.New(d.T, peer.InitOptions{Recovery: d.person}, d.host).Start()
			d.silence(wire.Sync)
			testnet.Stall(d.disk)
			newSpace(d.T, phone, "diary", d.host)
			phone.Write("diary:story", "first", client.Saved)
			d.ben.AwaitStatus("to hear of the space", func(s client.Status) bool { return len(s.Spaces) == 1 })
			d.ben.CutPower(d.disk)
			d.silence(wire.Sync)(0)
			d.ben.Start().AwaitText("diary:story", "first")
		},
		"named by a notice, with a new host": func(d *desk) {
			d.admit(client.Write)
			d.remove()
			next := testnet.New(d.T, peer.InitOptions{Community: true}, d.host).Start()
			must(d.ana.AddHost(d.Context(), "desk", next.Self.Card))(d.T)
			d.ana.Write("desk:story", "moved", client.Replicated)
			must(d.ana.RemoveHost(d.Context(), "desk", d.host.Self.Device))(d.T)
			d.host.AwaitStatus("to be removed", func(s client.Status) bool { return s.Spaces[0].Removed })
			d.host.Wipe()
			d.host.Start()
			testnet.Stall(d.disk)
			d.grant("desk", client.Write)
			d.ben.AwaitStatus("to be back", func(s client.Status) bool { return !s.Spaces[0].Removed })
			d.ana.Stop()
			d.ben.CutPower(d.disk)
			d.ben.Start().AwaitText("desk:story", "second")
		},
	})
}

func TestARefusalNamesWhatHasNotArrived(t *testing.T) {
	atDesks(t, map[string]func(*desk){
		"nothing": func(d *desk) {
			d.admit(client.Read)
			d.wantRefusal("dsek", client.CodeNotFound, `no space "dsek"`)
			d.wantRefusal("desk/inquiry", client.CodeNotFound, `no group "inquiry"`)
			d.wantRefusal("desk", client.CodeForbidden, "only read access")
			d.remove()
			d.wantRefusal("desk", client.CodeForbidden, "revoked")
			d.wantRefusal(d.space, client.CodeForbidden, "revoked")
		},
		"the space": func(d *desk) {
			d.silence(wire.Sync)
			d.grant("desk", client.Write)
			d.ana.Stop()
			d.wantRefusal(d.space, client.CodeUnavailable, fmt.Sprintf("the space %.12s has not arrived", d.space))
			if err := d.ben.CancelJoin(d.Context(), d.space); err != nil {
				d.Fatal(err)
			}
			d.wantRefusal(d.space, client.CodeNotFound, "no space")
		},
		"a space that never comes": func(d *desk) {
			d.silence(wire.Sync)
			d.grant("desk", client.Write)
			d.ana.Stop()
			d.wantRefusal("diary", client.CodeUnavailable, "has not arrived")
			d.ben.Running.Arrival.AgeExpectations(11 * time.Minute)
			d.wantRefusal("diary", client.CodeNotFound, "no space")
			d.wantRefusal(d.space, client.CodeUnavailable, "has not arrived")
		},
		"a stranger's space, which is not waited for": func(d *desk) {
			d.ben = testnet.New(d.T, peer.InitOptions{Name: "cam"}, d.host).Start()
			d.ben.AwaitStatus("to attach", func(s client.Status) bool { return s.Attached })
			d.grant("desk", client.Write)
			until(d.T, "the notice", func() bool { return len(d.ben.Running.Joining.Notices()) == 1 })
			d.wantRefusal("diary", client.CodeNotFound, "no space")
		},
		"a grant": func(d *desk) {
			d.admit(client.Read)
			d.silence(wire.Sync)
			group := d.newGroup()
			d.grant("desk", client.Write)
			d.ana.Stop()
			for _, scope := range []string{group, "desk/inquiry", "desk"} {
				d.wantRefusal(scope, client.CodeUnavailable, "grant in desk has not arrived")
			}
		},
		"the mail, and the latest records": func(d *desk) {
			d.admit(client.Write)
			d.ana.Stop()
			d.host.Stop()
			d.restartOn(d.disk)
			d.wantRefusal("diary", client.CodeUnavailable, "no home peer")
			d.wantRefusal("desk/inquiry", client.CodeUnavailable, "desk has not been compared")
			d.mustPut("desk")
		},
	})
}

// grantBehindALongRun makes Ben an admin with no notice, and returns two groups for him once he knows that he lacks records. He has heard only of the first.
func (d *desk) grantBehindALongRun() (known, unknown string, lift func()) {
	known = d.newGroup()
	d.ana.Write(known+":story", "secret", client.Saved)
	d.admit(client.Read)
	lift = d.network.Throttle(10_000)
	quietly := func(card, scope string, level client.Level) {
		must(d.ana.Grant(d.Context(), client.GrantRequest{Who: card, Scope: scope, Level: level, Quiet: true}))(d.T)
	}
	for range 300 {
		quietly(identity.NewDevice(identity.NewRecovery()).Card().String(), "desk", client.Read)
	}
	unknown = must(d.ana.CreateGroup(d.Context(), "desk/later"))(d.T).Scope
	for _, scope := range []string{"desk", known, unknown} {
		quietly(d.ben.Self.Card, scope, client.Admin)
	}
	space := must(authority.ParseSpaceID(d.space))(d.T)
	until(d.T, "word of the records", func() bool { return !d.ben.Running.Arrival.Node.RecordFreshness(space).State.UpToDate() })
	return known, unknown, lift
}

func TestADeviceThatLacksRecordsGivesNoFlatRefusal(t *testing.T) {
	if testing.Short() {
		t.Skip("each request waits for the records")
	}
	t.Parallel()
	d := newDesk(t)
	known, unknown, lift := d.grantBehindALongRun()
	ctx := d.Context()
	only := func(_ any, err error) error { return err }
	var all sync.WaitGroup
	for name, request := range map[string]func() error{
		"a read":             func() error { return only(d.ben.ReadAll(ctx, testnet.Doc(known+":story"), "")) },
		"a write":            func() error { return d.put("desk") },
		"a new group's name": func() error { return d.put("desk/later") },
		"a new group's ID":   func() error { return d.put(unknown) },
		"a grant": func() error {
			return only(d.ben.Grant(ctx, client.GrantRequest{Who: identity.NewDevice(identity.NewRecovery()).Card().String(), Scope: "desk", Level: client.Read, Quiet: true}))
		},
	} {
		all.Go(func() {
			err := request()
			if code := client.CodeOf(err); (code == client.CodeForbidden || code == client.CodeNotFound) && !strings.Contains(err.Error(), "may be out of date") {
				t.Errorf("%s: %s: %v", name, code, err)
			}
		})
	}
	all.Wait()
	lift()
	d.ben.AwaitText(known+":story", "secret")
}

func TestAnOfflineRefusalSaysHowOldItMayBe(t *testing.T) {
	testnet.Virtual(t, testAnOfflineRefusalSaysHowOldItMayBe)
}

func testAnOfflineRefusalSaysHowOldItMayBe(t *testing.T) {
	d := newDesk(t)
	d.admit(client.Read)
	d.ana.Stop()
	d.host.Stop()
	until(t, "a refusal that says so", func() bool {
		err := d.put("desk")
		return client.CodeOf(err) == client.CodeForbidden && strings.Contains(err.Error(), "may be out of date")
	})
}
