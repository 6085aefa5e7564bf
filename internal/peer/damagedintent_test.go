package peer_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/app/local/home"
	"harborline/internal/app/lookup/publication"
	"harborline/internal/content/vault"
	"harborline/tools/crashfs"
	"harborline/tools/testnet"
)

func TestAnUnansweredPublicationIsUndoneThoughItsIntentIsDamaged(t *testing.T) {
	for kind, req := range map[string]client.PublishRequest{
		"a new copy":    {Doc: testnet.Doc("desk:story"), As: "slip"},
		"an update":     {Doc: testnet.Doc("desk:public"), As: "slip"},
		"a replacement": {Doc: testnet.Doc("desk:story"), As: "public", Replace: true},
	} {
		for how, damage := range map[string]func([]byte) []byte{
			"emptied":     func([]byte) []byte { return nil },
			"a bit flips": func(text []byte) []byte { return bytes.Replace(text, []byte("Doc"), []byte("Dob"), 1) },
		} {
			t.Run(kind+"/"+how, func(t *testing.T) {
				t.Parallel()
				d, disk := deskThatCanFill(t)
				d.host.Stop()
				justHeard(d.ana)
				original, earlier := located(t, d.ana, req.Doc.String()).Doc(), located(t, d.ana, "desk:public").Doc()
				before := d.ana.Running.Publishing.Publications().Copies(earlier)[0]
				crashWhilePublishing(t, d, disk, req, damage, func() bool {
					copies := d.ana.Running.Publishing.Publications().Copies(original)
					return len(copies) == 1 && copies[0].Public.Path == req.As && copies[0].Link.Version == copies[0].Public.Version
				})
				until(t, "only the earlier copy to be up, with its own original", func() bool {
					public, err := d.ana.Publications(t.Context(), "")
					link, linked := d.ana.Running.Publishing.Publications().OriginalOf(before.Public.Resource)
					return err == nil && len(public) == 1 && public[0].Path == "public" && public[0].Size == before.Public.Size &&
						linked && link.Original == earlier && link.Source == before.Link.Source &&
						link.Version.String() == public[0].Version && len(intentFiles(t, d)) == 0
				})
			})
		}
	}
}

func intentFiles(t *testing.T, d *desk) []string {
	return must(filepath.Glob(filepath.Join(d.ana.Config.Home, home.StoreDir, "publishing", "*")))(t)
}

// crashWhilePublishing cuts Ana's power once a publication is written, and starts her with its intent damaged. The host must be down.
func crashWhilePublishing(t *testing.T, d *desk, disk *crashfs.Mem, req client.PublishRequest, damage func([]byte) []byte, written func() bool) {
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	req.Timeout = client.Duration(10 * testnet.Patience)
	go func() { ended <- errorOf(d.ana.Running.Publishing.Publish(ctx, req)) }()
	until(t, "each copy and its link", written)
	must(0, d.ana.Sync(t.Context()))(t)
	disk.SetCapacity(0)
	noticeFullDisk(d)
	cancel()
	wantCode(t, <-ended, client.CodeInDoubt)

	d.ana.CutPower(disk)
	disk.SetCapacity(-1)
	for _, file := range intentFiles(t, d) {
		must(0, os.WriteFile(file, damage(must(os.ReadFile(file))(t)), 0o600))(t)
	}
	d.ana.Start()
}

func TestADocumentWithManyPublicCopiesIsPublishedOrUndoneInAll(t *testing.T) {
	t.Parallel()
	const copies, text, slip = 20, "the story as it stands", "a slip"
	d, disk := deskThatCanFill(t)
	req := client.PublishRequest{Doc: testnet.Doc("desk:story")}
	original := located(t, d.ana, "desk:story").Doc()
	for i := range copies { // as admins leave them who each published a draft while apart
		d.ana.Write("desk:story", fmt.Sprint("draft ", i), client.Local)
		s := d.ana.Running.Publishing
		draft := must(s.Vault.Lookup(original.Scope, "story"))(t)
		public := must(s.Vault.Put(t.Context(), publication.ScopeOf(original.Scope.Space), vault.Write{Path: fmt.Sprint("copy", i), New: true}, strings.NewReader("draft")))(t)
		must(0, s.Publications().Record(original, draft.Version, public))(t)
	}
	allHave := func(text string) bool {
		all := d.ana.Running.Publishing.Publications().Copies(original)
		return len(all) == copies && !slices.ContainsFunc(all, func(c publication.Copy) bool {
			return c.Public.Size != int64(len(text)) || c.Link.Version != c.Public.Version
		})
	}
	d.ana.Write("desk:story", text, client.Saved)
	must(d.ana.Publish(t.Context(), req))(t)
	if left := intentFiles(t, d); !allHave(text) || len(left) > 0 {
		t.Fatalf("not every copy was updated, or files are left: %v", left)
	}

	d.ana.Write("desk:story", slip, client.Saved)
	d.host.Stop()
	justHeard(d.ana)
	crashWhilePublishing(t, d, disk, req, func([]byte) []byte { return nil }, func() bool { return allHave(slip) })
	until(t, "every copy to be put back", func() bool { return allHave(text) && len(intentFiles(t, d)) == 0 })
}
