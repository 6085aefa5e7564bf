package main

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/flate"

	"harborline/internal/content/seal"
)

// perChunk is a blob's tag, its account in the item and its reference.
const perChunk = seal.BlobOverhead + 36 + 43

// weighEdits measures two ways to make even a first edit small.
func weighEdits(story []byte) {
	fmt.Println("\nSmall chunks from the start, with their tags, accounts and references, but no padding or item")
	w := newDeflater()
	for _, size := range []int{600, 1200, 2400, 11_000} {
		sent := 0
		for chunk := range slices.Chunk(story, size) {
			sent += deflatedSize(w, chunk) + perChunk
		}
		fmt.Printf("%6d bytes each: new text travels at %.1f%%, and one chunk is %d bytes\n", size, 100*float64(sent)/float64(len(story)), sent*size/len(story))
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
