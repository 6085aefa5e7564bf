package cli

import (
	"bytes"
	"context"

	"harborline/client"
)

type blobsCmd struct{}

func (blobsCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	hashes, err := c.Blobs(ctx)
	if err != nil {
		return err
	}
	return list(e, hashes, "No blobs.", func(hash string) []string { return []string{hash} })
}

type fetchCmd struct {
	Hash     string `arg:""`
	From     string `required:"" placeholder:"CARD" help:"The peer to ask."`
	Resource string `placeholder:"ID" help:"The document that the blob belongs to."`
}

func (fetchCmd) Help() string {
	return "A blob that the peer lacks and one that it may not give you get the same answer."
}

func (f fetchCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	from, err := e.pasted(f.From)
	if err != nil {
		return err
	}
	blob, err := c.Fetch(ctx, client.FetchRequest{Blob: f.Hash, From: from, Resource: f.Resource})
	if err != nil {
		return err
	}
	return e.stream(bytes.NewReader(blob))
}

type verifyCmd struct {
	GiveUpRecords bool `help:"Open the spaces that wait for lost access records, if no peer has those. The grants and removals that build on them are undone."`
	AcceptLoss    bool `help:"Stop asking about every file after damage to the record of downloads and synced files. Those that it has forgotten can then be sent with no question. It also ends the notice of lost entries."`
}

func (cmd verifyCmd) Run(ctx context.Context, e *env, c *client.Client) error {
	if cmd.GiveUpRecords {
		if err := c.GiveUpLostRecords(ctx); err != nil {
			return err
		}
	}
	if cmd.AcceptLoss {
		if err := c.AcceptLoss(ctx); err != nil {
			return err
		}
	}
	v, err := during(e, "Verifying", func() (client.Verified, error) { return c.Verify(ctx) })
	if err != nil {
		return err
	}
	if err := e.result(v, func() {
		e.say("Checked %s: %d damaged, %d repaired.", count(v.Checked, "item"), v.Damaged, v.Repaired)
		if v.LostEntries {
			e.say("The disk has lost other entries outright. A write that had not left this device may be gone: check your latest work, and then give --accept-loss.")
		}
		for _, name := range v.LostFiles {
			e.say("The home's %s has gone, or has been put back to an older state: make your latest changes again, and then give --accept-loss.", name)
		}
	}); err != nil {
		return err
	}
	if v.Repaired < v.Damaged {
		return client.Errorf(client.CodeDamaged, "no peer in reach had a good copy of %s", count(v.Damaged-v.Repaired, "item")).
			WithHint("the peer keeps asking; `harborline status` names the documents and spaces")
	}
	return nil
}
