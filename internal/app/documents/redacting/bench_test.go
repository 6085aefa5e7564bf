package redacting_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"harborline/client"
	"harborline/tools/testnet"
)

var autosaves = flag.Int("autosaves", 5000, "how many autosaves the story of BenchmarkRedact has")

// BenchmarkRedact times the preview and the yes for a story of 20 KB, which has had the name from its first save or from its last hundred.
func BenchmarkRedact(b *testing.B) {
	for since, from := range map[string]int{"first": 0, "late": *autosaves - 100} {
		b.Run(since, func(b *testing.B) {
			ctx, host := b.Context(), testnet.Community(b, 1)[0]
			ana := testnet.Device(b, "Ana", host)
			must(ana.CreateSpace(ctx, client.SpaceRequest{Name: "news", Hosts: []string{host.Self.Card}}))(b)
			random, vocabulary := rand.New(rand.NewPCG(1, 2)), strings.Fields(opening+ending+" zone wonder zoning worker")
			var text strings.Builder
			for text.Len() < 20_000 {
				fmt.Fprint(&text, vocabulary[random.IntN(len(vocabulary))], []string{" ", " ", " ", " ", ".\n\n"}[random.IntN(5)])
			}
			for round := 0; b.Loop(); round++ {
				doc := client.Doc{Scope: "news", Resource: ana.Write(fmt.Sprintf("news:%d.md", round), text.String(), client.Saved).Resource}
				held, typed := must(ana.Typed(ctx, client.TypedRequest{Doc: doc}))(b), text.String()
				for i := range *autosaves {
					if typed += string(ending[i%len(ending)]); i == from {
						typed += " " + name + " "
					}
					save := client.TypedSave{Doc: doc, Base: held.Base, Origin: held.Origin, Whole: true, Text: typed, Update: []byte{1}, Since: time.Now()}
					held.Base = []string{must(ana.SaveTyped(ctx, save))(b).Version}
				}
				must(ana.Await(ctx, "news", held.Base[0], client.WriteOptions{Wait: client.Saved, Timeout: time.Minute}))(b)
				req, began := client.RedactRequest{Doc: doc, Words: []string{name}, DryRun: true}, time.Now()
				req.Shown = must(ana.Redact(ctx, req))(b).Shown
				b.ReportMetric(time.Since(began).Seconds(), "s/preview")
				req.DryRun, req.Timeout, began = false, client.Duration(time.Minute), time.Now()
				must(ana.Redact(ctx, req))(b)
				b.ReportMetric(time.Since(began).Seconds(), "s/yes")
				b.ReportMetric(float64(len(must(ana.Log(ctx, doc))(b))), "versions-left")
			}
		})
	}
}
