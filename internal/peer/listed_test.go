package peer_test

import (
	"fmt"
	"strings"
	"testing"

	"harborline/client"
	"harborline/internal/sync/item"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// The index of paths hears of a document a moment after it is stored.
func TestADocumentIsFoundByItsPathAsSoonAsItIsStored(t *testing.T) {
	t.Parallel()
	d := newDesk(t)
	d.ben.Stop()
	ana := d.ana.Running.Documents.Device.ID()
	stored := make(chan struct{}, 1000)
	d.ben.Config.Audit = func(a replicate.Audit) {
		if a.Kind == replicate.AuditItem && a.Item != nil && a.Item.Kind == item.Version && a.Item.Author == ana {
			stored <- struct{}{}
		}
	}
	d.ben.Start()
	d.admit(client.Write)
	d.ben.AwaitStatus("to be in sync", func(s client.Status) bool { return s.Spaces[0].State == client.InSync })
	for len(stored) > 0 {
		<-stored
	}
	for i := range 100 {
		doc := schema.Doc{Scope: d.space, Path: fmt.Sprint("note", i)}
		first := must(d.ana.Put(t.Context(), doc, strings.NewReader("text"), client.WriteOptions{Wait: client.Pending}))(t)
		<-stored
		if documents := d.ben.Running.Documents; i%2 == 0 {
			must(documents.Stat(doc))(t)
		} else if must(documents.Put(t.Context(), doc, strings.NewReader("edit"), local))(t).Resource != first.Resource {
			t.Fatal("the write made a second document")
		}
	}
}
