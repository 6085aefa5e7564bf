package main

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/flate"

	"harborline/internal/content/seal"
)

// perChunk is a blob's tag, its account in the item and its reference.
const perChunk = seal.BlobOverhead + 36 + 43

func brotliSize(data []byte) int {
	var out bytes.Buffer
	w := brotli.NewWriterOptions(&out, brotli.WriterOptions{Quality: 10, LGWin: 16})
	must(w.Write(data))
	must(0, w.Close())
	return out.Len()
}

// weighEdits measures two ways to make even a first edit small.
func weighEdits(story []byte) {
	fmt.Println("\nSmall chunks from the start, with their tags, accounts and references, but no padding or item")
	w := newDeflater()
	for _, size := range []int{600, 1200, 2400, 11_000} {
		var sent [2]int
		for chunk := range slices.Chunk(story, size) {
			sent[0] += deflatedSize(w, chunk) + perChunk
			sent[1] += brotliSize(chunk) + perChunk
		}
		for i, name := range []string{"DEFLATE", "Brotli"} {
			fmt.Printf("%6d bytes each, %-7s: new text travels at %.1f%%, and one chunk is %d bytes\n", size, name, 100*float64(sent[i])/float64(len(story)), sent[i]*size/len(story))
		}
	}

	const name = "Quillfeather"
	with := func(word string) []byte { return slices.Concat(story[:15_000], []byte(word), story[15_000:]) }
	base, edited := with(name), with("a source")
	var difference bytes.Buffer
	d := must(flate.NewWriterDict(&difference, 9, base))
	must(d.Write(edited))
	must(0, d.Close())
	opens := func(base []byte) bool {
		got, err := io.ReadAll(flate.NewReaderDict(bytes.NewReader(difference.Bytes()), base))
		return err == nil && bytes.Equal(got, edited)
	}
	fmt.Printf("\nA difference that takes a name out is %d bytes. It opens with the text that has the name: %v. Without it: %v\n", difference.Len(), opens(base), opens(nil))
}
