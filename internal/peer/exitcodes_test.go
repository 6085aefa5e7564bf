package peer_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/app/lookup/publication"
	"harborline/tools/crashfs"
	"harborline/tools/testnet"
)

// errorOf drops a result.
func errorOf[T any](_ T, err error) error { return err }

// shown sums up what a person sees of a desk.
func shown(t *testing.T, d *desk) string {
	ctx, p := t.Context(), d.ana
	var out strings.Builder
	for _, scope := range must(p.Scopes(ctx, ""))(t) {
		fmt.Fprintln(&out, "scope", scope.Path)
	}
	var docs []client.Document
	until(t, "what did not fit to be fetched", func() bool {
		var err error
		docs, err = p.List(ctx, d.space, client.ListOptions{})
		return err == nil
	})
	for _, doc := range docs {
		fmt.Fprintln(&out, "document", doc.Path, doc.Version, doc.Pinned, len(must(p.Shares(ctx, testnet.Doc(d.space+":"+doc.Path)))(t)))
	}
	for _, public := range must(p.Publications(ctx, ""))(t) {
		fmt.Fprintln(&out, "public", public.Path, public.Version)
	}
	for _, device := range must(p.Devices(ctx))(t) {
		fmt.Fprintln(&out, "device", device.Device, device.Retired)
	}
	fmt.Fprintln(&out, "keeps", must(p.Retention(ctx, d.space))(t).Days)
	fmt.Fprintln(&out, "people", len(must(p.Who(ctx, d.space))(t)), "invitations", len(must(p.Invitations(ctx))(t)))
	return out.String()
}

// deskThatCanFill returns a desk with a group and a published document, and Ana's disk.
func deskThatCanFill(t *testing.T) (*desk, *crashfs.Mem) {
	d, disk := newDesk(t), crashfs.New(2)
	awaitNames(t, d.ana, d.host)
	d.ana.Stop()
	d.ana.Config.FS = disk // She fetches the space again.
	d.ana.Start().AwaitText("desk:story", "first")
	d.newGroup()
	d.ana.Write("desk:public", "for everyone", client.Saved)
	must(d.ana.Publish(t.Context(), client.PublishRequest{Doc: testnet.Doc("desk:public")}))(t)
	return d, disk
}

// noticeFullDisk has Ana make a write that cannot reach the disk.
func noticeFullDisk(d *desk) {
	_, _ = d.ana.Put(d.Context(), testnet.Doc("desk/inquiry:filler"), strings.NewReader("no room"), client.WriteOptions{})
	until(d.T, "the disk to be full", func() bool { return d.ana.Sync(d.Context()) != nil })
}

func TestADeletionThatAFullDiskStopsSaysThatThePublicCopyComesDown(t *testing.T) {
	t.Parallel()
	d, disk := deskThatCanFill(t)
	ctx, publishing, original := t.Context(), d.ana.Running.Publishing, located(t, d.ana, "desk:public").Doc()
	link := publishing.Publications().Copies(original)[0].Link
	// Another write to the public scope holds the deletion up after its first step.
	unlock := must(publishing.LockPublic(ctx, publication.ScopeOf(original.Scope.Space)))(t)
	removed := make(chan error, 1)
	go func() { removed <- errorOf(d.ana.Remove(ctx, testnet.Doc("desk:public"), client.WriteOptions{})) }()
	until(t, "the recall", func() bool { return publishing.Publications().Recalled(link) })
	disk.SetCapacity(0)
	noticeFullDisk(d)
	unlock()

	err := <-removed
	if wantCode(t, err, client.CodeInDoubt); !strings.Contains(err.Error(), "the public copy comes down") {
		t.Errorf("it does not say what it did: %v", err)
	}
	disk.SetCapacity(-1)
	until(t, "the copy to come down", func() bool { public, err := d.ana.Publications(ctx, ""); return err == nil && len(public) == 0 })
	d.ana.AwaitText("desk:public", "for everyone")
}

func TestOnAFullDiskAFailureChangesNothingAndAnythingElseIsCarriedOut(t *testing.T) {
	t.Parallel()
	story, public, none := testnet.Doc("desk:story"), testnet.Doc("desk:public"), client.WriteOptions{}
	type request func(context.Context, *desk) error
	plain := func(r request) func(*desk) request { return func(*desk) request { return r } }
	for name, c := range map[string]struct {
		// prepare runs while there is room.
		prepare func(*desk) request
		// adds is part of what is shown once the request has been carried out.
		adds string
	}{
		"publish": {plain(func(ctx context.Context, d *desk) error {
			return errorOf(d.ana.Publish(ctx, client.PublishRequest{Doc: story}))
		}), "public story"},
		"publish an update": {plain(func(ctx context.Context, d *desk) error {
			return errorOf(d.ana.Publish(ctx, client.PublishRequest{Doc: public, As: "update"}))
		}), "public update"},
		"withdraw": {prepare: plain(func(ctx context.Context, d *desk) error {
			return errorOf(d.ana.Withdraw(ctx, client.WithdrawRequest{Doc: public}))
		})},
		"remove what is public": {prepare: plain(func(ctx context.Context, d *desk) error { return errorOf(d.ana.Remove(ctx, public, none)) })},
		"move": {plain(func(ctx context.Context, d *desk) error {
			return errorOf(d.ana.Move(ctx, story, testnet.Doc("desk:moved"), none))
		}), "document moved"},
		"move to a group": {prepare: plain(func(ctx context.Context, d *desk) error {
			return errorOf(d.ana.Move(ctx, story, testnet.Doc("desk/inquiry:moved"), none))
		})},
		"erase": {prepare: plain(func(ctx context.Context, d *desk) error {
			return errorOf(d.ana.Erase(ctx, client.EraseRequest{Doc: public}))
		})},
		"pin": {plain(func(ctx context.Context, d *desk) error { return errorOf(d.ana.Pin(ctx, story, true)) }), "true"},
		"keep": {plain(func(ctx context.Context, d *desk) error {
			return errorOf(d.ana.SetRetention(ctx, client.Retention{Space: "desk", Days: 9}))
		}), "keeps 9"},
		"rename a space": {plain(func(ctx context.Context, d *desk) error { return errorOf(d.ana.Rename(ctx, "desk", "paper")) }), "scope paper/inquiry"},
		"rename a group": {plain(func(ctx context.Context, d *desk) error { return errorOf(d.ana.Rename(ctx, "desk/inquiry", "probe")) }), "scope desk/probe"},
		"create a space": {plain(func(ctx context.Context, d *desk) error {
			return errorOf(d.ana.CreateSpace(ctx, client.SpaceRequest{Name: "paper"}))
		}), "scope paper\n"},
		"create a group": {plain(func(ctx context.Context, d *desk) error { return errorOf(d.ana.CreateGroup(ctx, "desk/probe")) }), "scope desk/probe"},
		"delete a group": {prepare: plain(func(ctx context.Context, d *desk) error {
			return errorOf(d.ana.DeleteScope(ctx, client.DeleteScopeRequest{Scope: "desk/inquiry"}))
		})},
		"grant": {prepare: plain(func(ctx context.Context, d *desk) error {
			return errorOf(d.ana.Grant(ctx, client.GrantRequest{Who: d.ben.Self.Card, Scope: "desk", Level: client.Read}))
		})},
		"share": {prepare: plain(func(ctx context.Context, d *desk) error {
			return errorOf(d.ana.ShareDocument(ctx, client.ShareRequest{Doc: story, Who: d.ben.Self.Card, Level: client.Read}))
		})},
		"invite": {prepare: plain(func(ctx context.Context, d *desk) error {
			return errorOf(d.ana.Invite(ctx, client.InviteRequest{Scope: "desk", Level: client.Read}))
		})},
		"retire": {prepare: func(d *desk) request {
			laptop := linkedDevice(d.T, d.ana)
			laptop.AwaitText("desk:story", "first")
			laptop.Stop()
			return func(ctx context.Context, d *desk) error {
				return errorOf(d.ana.RetireDevice(ctx, client.RetireRequest{Device: laptop.Self.Device}))
			}
		}},
		"import records": {prepare: func(d *desk) request {
			var records bytes.Buffer
			space := newSpace(d.T, d.ben, "tips", d.host).Space
			must(d.ben.Grant(d.Context(), client.GrantRequest{Who: d.ana.Self.Card, Scope: space, Level: client.Read, Quiet: true}))(d.T)
			must(0, d.ben.ExportRecords(d.Context(), space, &records))(d.T)
			return func(ctx context.Context, d *desk) error { return errorOf(d.ana.ImportRecords(ctx, &records)) }
		}},
	} {
		for _, noticed := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", noticed before: ", noticed), func(t *testing.T) {
				t.Parallel()
				ctx := t.Context()
				d, disk := deskThatCanFill(t)
				run := c.prepare(d)
				before := shown(t, d)
				disk.SetCapacity(0)
				if noticed {
					noticeFullDisk(d)
				}

				err := run(ctx, d)
				disk.SetCapacity(-1)
				until(t, "room", func() bool { return d.ana.Sync(ctx) == nil })
				if client.CodeOf(err) == client.CodeInDoubt { // A publication is undone, and anything else has said what it did.
					until(t, fmt.Sprintf("the outcome of %v", err), func() bool {
						now := shown(t, d)
						return c.adds != "" && !strings.Contains(now, c.adds) || c.adds == "" && now != before
					})
				} else if err == nil || client.CodeOf(err) == client.CodeTimeout {
					until(t, fmt.Sprintf("the change, after %v", err), func() bool { now := shown(t, d); return now != before && strings.Contains(now, c.adds) })
				} else if wantCode(t, err, client.CodeFull); shown(t, d) != before {
					t.Errorf("it failed with %q, and made\n%s\nof\n%s", err, shown(t, d), before)
				}
			})
		}
	}
}

func TestUndoingAnUpdatePutsThePublicNameBack(t *testing.T) {
	t.Parallel()
	d, _ := deskThatCanFill(t)
	isCalled := func(name string) func() bool {
		return func() bool {
			public, err := d.ana.Publications(t.Context(), "")
			return err == nil && len(public) == 1 && public[0].Path == name
		}
	}
	d.host.Stop()
	justHeard(d.ana)
	ctx, cancel := context.WithCancel(t.Context())
	req := client.PublishRequest{Doc: testnet.Doc("desk:public"), As: "update", Timeout: client.Duration(10 * testnet.Patience)}
	go func() { _, _ = d.ana.Publish(ctx, req) }()
	until(t, "the update", isCalled("update"))
	cancel()
	until(t, "the old name", isCalled("public"))
	d.ana.AwaitText("desk/@public:public", "for everyone")
}
