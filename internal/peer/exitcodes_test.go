package peer_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"

	"harborline/client"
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
	for _, doc := range must(p.List(ctx, d.space, client.ListOptions{}))(t) {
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
				ctx, d, disk := t.Context(), newDesk(t), crashfs.New(2)
				d.ana.Stop()
				d.ana.Config.FS = disk // She fetches the space again, onto a disk that can fill.
				d.ana.Start().AwaitText("desk:story", "first")
				d.newGroup()
				d.ana.Write("desk:public", "for everyone", client.Saved)
				must(d.ana.Publish(ctx, client.PublishRequest{Doc: public}))(t)
				run := c.prepare(d)
				before := shown(t, d)
				disk.SetCapacity(0)
				if noticed {
					_, _ = d.ana.Put(ctx, testnet.Doc("desk/inquiry:filler"), strings.NewReader("no room"), none) // It cannot reach the disk.
				}

				err := run(ctx, d)
				disk.SetCapacity(-1)
				until(t, "room", func() bool { return d.ana.Sync(ctx) == nil })
				if err == nil || client.CodeOf(err) == client.CodeTimeout {
					until(t, fmt.Sprintf("the change, after %v", err), func() bool { now := shown(t, d); return now != before && strings.Contains(now, c.adds) })
				} else if wantCode(t, err, client.CodeFull); shown(t, d) != before {
					t.Errorf("it failed with %q, and made\n%s\nof\n%s", err, shown(t, d), before)
				}
			})
		}
	}
}
