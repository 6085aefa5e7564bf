package peer_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"

	"harborline/client"
	"harborline/internal/app/home"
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
				original, earlier := located(t, d.ana, req.Doc.String()).Doc(), located(t, d.ana, "desk:public").Doc()
				before := d.ana.Running.Publishing.Publications().Copies(earlier)[0]
				ctx, cancel := context.WithCancel(t.Context())
				ended, patient := make(chan error), req
				patient.Timeout = client.Duration(10 * testnet.Patience)
				go func() { ended <- errorOf(d.ana.Running.Publishing.Publish(ctx, patient)) }()
				until(t, "the copy and its link", func() bool {
					copies := d.ana.Running.Publishing.Publications().Copies(original)
					return len(copies) == 1 && copies[0].Public.Path == req.As && copies[0].Link.Version == copies[0].Public.Version
				})
				must(0, d.ana.Sync(t.Context()))(t)
				disk.SetCapacity(0)
				noticeFullDisk(d)
				cancel()
				wantCode(t, <-ended, client.CodeInDoubt)

				d.ana.CutPower(disk)
				disk.SetCapacity(-1)
				intents := filepath.Join(d.ana.Config.Home, home.StoreDir, "publishing", "*")
				intent := must(filepath.Glob(intents))(t)[0]
				must(0, os.WriteFile(intent, damage(must(os.ReadFile(intent))(t)), 0o600))(t)
				d.ana.Start()
				until(t, "only the earlier copy to be up, with its own original", func() bool {
					public, err := d.ana.Publications(t.Context(), "")
					link, linked := d.ana.Running.Publishing.Publications().OriginalOf(before.Public.Resource)
					return err == nil && len(public) == 1 && public[0].Path == "public" && public[0].Size == before.Public.Size &&
						linked && link.Original == earlier && link.Source == before.Link.Source &&
						link.Version.String() == public[0].Version && len(must(filepath.Glob(intents))(t)) == 0
				})
			})
		}
	}
}
