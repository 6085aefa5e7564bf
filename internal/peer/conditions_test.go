package peer_test

import (
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

func TestARequestThatWaitsForAnUploadIsStillHeldToItsBase(t *testing.T) {
	c := newColleagues(t)
	c.withDesk()
	for name, request := range map[string]func(doc client.Doc, old string, opts client.WriteOptions) (client.Written, error){
		"delete": func(doc client.Doc, _ string, opts client.WriteOptions) (client.Written, error) {
			return c.ana.Remove(t.Context(), doc, opts)
		},
		"restore": func(doc client.Doc, old string, opts client.WriteOptions) (client.Written, error) {
			return c.ana.Restore(t.Context(), doc, old, opts)
		},
		"rename": func(doc client.Doc, _ string, opts client.WriteOptions) (client.Written, error) {
			return c.ana.Move(t.Context(), doc, testnet.Doc("news:renamed"), opts)
		},
		"move": func(doc client.Doc, _ string, opts client.WriteOptions) (client.Written, error) {
			return c.ana.Move(t.Context(), doc, testnet.Doc("news/desk:moved"), opts)
		},
	} {
		doc := testnet.Doc("news:" + name)
		old, seen := c.ana.Write("news:"+name, "One.", client.Saved), c.ana.Write("news:"+name, "Two.", client.Saved)
		finish, put := c.stalledPut(doc, 3<<20, client.WriteOptions{}), make(chan error, 1)
		time.AfterFunc(300*time.Millisecond, func() { put <- finish() }) // The answer is the same if this comes first.
		if _, err := request(doc, old.Version, client.WriteOptions{Base: seen.Version}); client.CodeOf(err) != client.CodeConflict {
			t.Errorf("%s answers %v", name, err)
		}
		must(0, <-put)(t)
	}
}

func TestAnAppendBeginsNoDocumentWhereOneHasGoneElsewhere(t *testing.T) {
	c, ctx := newColleagues(t), t.Context()
	c.withDesk()
	appendTo := func(path string, opts client.WriteOptions) error {
		_, err := c.ana.Commit(ctx, testnet.Doc("news:"+path), []client.Piece{client.KeepAll(), client.NewChunk([]byte(path))}, opts)
		return err
	}
	for path, to := range map[string]string{"renamed": "news:calls", "moved": "news/desk:calls"} {
		must(0, appendTo(path, agreed))(t)
		must(c.ana.Move(ctx, testnet.Doc("news:"+path), testnet.Doc(to), client.WriteOptions{Wait: client.Saved}))(t)
		wantCode(t, appendTo(path, agreed), client.CodeInvalid)
		must(0, appendTo(path, client.WriteOptions{Create: true, Consent: agreed.Consent}))(t)
	}
	must(0, appendTo("deleted", agreed))(t)
	must(c.ana.Remove(ctx, testnet.Doc("news:deleted"), client.WriteOptions{}))(t)
	must(0, appendTo("deleted", agreed))(t)
}
