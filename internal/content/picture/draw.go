// Package picture decodes pictures in a [sandbox.Job], to show them.
package picture

import (
	"bytes"
	"context"
	"encoding/binary"
	"image/jpeg"
	"io"

	"github.com/fxamacker/cbor/v2"

	"harborline/internal/base/sandbox"
)

// Pages are some of a picture's, as JPEG. One that cannot be decoded is nil.
type Pages struct {
	Total int
	JPEGs [][]byte
}

var pagesJob sandbox.Job

func init() {
	pagesJob = sandbox.NewJob("picture", sandbox.Limits{Time: maxTime, Memory: maxMemory, Output: maxDrawn}, drawPages)
}

// IsTIFF reports whether a file starts as one does.
func IsTIFF(file []byte) bool {
	return len(file) >= 8 && (string(file[:4]) == "II*\x00" || string(file[:4]) == "MM\x00*")
}

// Draw draws a few pages, from the one given, counted from zero. Only a TIFF file has more than one.
func Draw(ctx context.Context, file io.Reader, first uint32) (p Pages, _ error) {
	out, err := pagesJob.Run(ctx, io.MultiReader(bytes.NewReader(binary.BigEndian.AppendUint32(nil, first)), file))
	if err == nil {
		err = cbor.Unmarshal(out, &p)
	}
	return p, err
}

func drawPages(input []byte, out io.Writer) error {
	first, file := int(binary.BigEndian.Uint32(input)), input[4:]
	p := Pages{Total: Count(file)}
	for i := first; i < min(first+pagesAtOnce, p.Total); i++ {
		var drawn bytes.Buffer
		if page := Decode(file, i); page != nil {
			_ = jpeg.Encode(&drawn, page, &jpeg.Options{Quality: 90}) // Of one that is too wide it writes nothing.
		}
		p.JPEGs = append(p.JPEGs, drawn.Bytes())
	}
	return cbor.NewEncoder(out).Encode(p)
}

// pagesOf returns where the directory of each page begins.
func pagesOf(file []byte) (starts []int64) {
	order := orderOf(file)
	for at, seen := int64(order.Uint32(file[4:])), map[int64]bool{0: true}; !seen[at]; {
		seen[at], starts = true, append(starts, at)
		if size := int64(len(file)); at+2 <= size {
			if next := at + 2 + entrySize*int64(order.Uint16(file[at:])); next+4 <= size {
				at = int64(order.Uint32(file[next:]))
			}
		}
	}
	return starts
}
