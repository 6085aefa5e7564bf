package peer_test

import (
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/slow"
	"harborline/tools/testnet"
)

func TestOnlyAFileThatMayBeAnErasedDownloadIsAskedAbout(t *testing.T) {
	slow.Test(t)
	const other = "Lunch is at noon.\n\nBring your own plates, cups and a sharp knife for the bread.\n\nRain is forecast.\n"
	unrelated := map[string]string{".md": other, ".csv": "day,rain,wind\n1,0,12\n2,14,3\n", ".docx": asWord(t, other)}
	for _, kind := range fileKinds {
		testnet.RunVirtual(t, kind.ext, func(t *testing.T) {
			c, doc := colleaguesIn(t), "news:tip"+kind.ext
			put := func(name, text string, opts client.WriteOptions) error {
				return errorOf(c.ben.Put(t.Context(), testnet.Doc("news:"+name+kind.ext), strings.NewReader(text), opts))
			}
			named, edited := kind.make(t, sourceName, otherName, ""), kind.make(t, sourceName, otherName, "Soon.")
			c.ana.Write(doc, named, client.Saved)
			c.ben.AwaitText(doc, named)
			c.download(c.ben, doc)
			time.Sleep(time.Minute)
			must(c.ana.Erase(t.Context(), eraseOf(doc, "")))(t)
			time.Sleep(time.Minute)
			c.ben.Stop()
			c.ben.Start()

			if kind.ext == ".md" {
				must(0, put("weather", unrelated[kind.ext], client.WriteOptions{}))(t)
				wantCode(t, put("touched up", strings.ReplaceAll(named, ".\n", ", we hear.\n"), confirmed), client.CodeHeld)
			} else { // No lengths show that two tables are unrelated.
				wantCode(t, put("weather", unrelated[kind.ext], confirmed), client.CodeHeld)
			}
			wantCode(t, put("another name", edited, confirmed), client.CodeHeld)
			wantCode(t, put("tip", unrelated[kind.ext], confirmed), client.CodeHeld) // It may have been rewritten.
			must(0, put("tip", unrelated[kind.ext], client.WriteOptions{BringBack: true}))(t)
			must(0, put("top", unrelated[kind.ext], client.WriteOptions{}))(t)
			wantCode(t, put("another name", edited, confirmed), client.CodeHeld)
			must(0, put("another name", edited, client.WriteOptions{BringBack: true}))(t)
			must(0, put("a third name", edited, client.WriteOptions{}))(t)
		})
	}
}
