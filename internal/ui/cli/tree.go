package cli

import (
	"cmp"
	"context"
	"path"
	"strings"

	"harborline/client"
)

// isTree reports whether a path names a folder. Where a document has the same name, that takes a final slash.
func isTree(ctx context.Context, c *client.Client, doc client.Doc) bool {
	if strings.HasSuffix(doc.Path, "/") {
		return true
	} else if _, err := c.Stat(ctx, doc); !isUnknown(err) {
		return false
	}
	inside, _ := c.List(ctx, doc.Scope, client.ListOptions{Prefix: doc.Path + "/", Partial: true}) // the write itself will say what is wrong
	return len(inside) > 0
}

// isUnknown reports whether err says that this device has no document at a path, whether or not others may.
func isUnknown(err error) bool {
	return client.CodeOf(err) == client.CodeNotFound || client.CodeOf(err) == client.CodeUnavailable
}

func (m mvCmd) moveTree(ctx context.Context, e *env, c *client.Client) error {
	return e.treeWritten("Moved")(withConsent(ctx, e, m.consentFlags, func(consent client.Consent, examined string) (client.TreeWritten, error) {
		opts := m.options()
		opts.Consent, opts.Base = consent, examined
		return during(e, "Moving", func() (client.TreeWritten, error) {
			return c.MoveTree(ctx, m.From.Doc, m.To.into(path.Base(m.From.Path)), opts)
		})
	}))
}

// treeWritten returns [env.written] for a whole folder.
func (e *env) treeWritten(done string) func(client.TreeWritten, error) error {
	return func(tree client.TreeWritten, err error) error {
		if !stands(err) {
			return err
		}
		for _, w := range tree.Documents {
			e.noteEffects(w.Removed, w.Takedown)
		}
		return cmp.Or(e.result(tree, func() { e.say("%s %s: %s", done, count(len(tree.Documents), "document"), describeState(tree.State)) }), err)
	}
}
