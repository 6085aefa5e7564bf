package metadata

import (
	"encoding/binary"
	"slices"
)

const jpeg2000Start = "\xff\x4f\xff\x51"

// readJPEG2000 reads the format that scanners put in PDFs.
func readJPEG2000(p part, file []byte) ([]byte, error) {
	out := slices.Clone(file)
	if hasAt(file, 0, jpeg2000Start) {
		blankComments(p, out)
		return out, nil
	}
	for b := range boxes(file, span{0, len(file)}) {
		switch b.kind {
		case "jP  ", "ftyp", "rreq":
		case "jp2h":
			const hasProfile = 2
			for inner := range boxes(file, b.body) {
				if inner.kind == "colr" && file[inner.body.start] >= hasProfile {
					copy(inner.after(3).of(out), p.profile(inner.after(3).of(file)))
				}
			}
		case "jp2c":
			blankComments(p, b.body.of(out))
		default:
			p.unknown("box "+b.kind, b.body.of(file))
			b.free(out)
		}
	}
	return out, nil
}

// blankComments clears those in the header of a code stream.
func blankComments(p part, stream []byte) {
	const comment, firstTile = 0xff64, 0xff90
	for rest := stream[2:]; binary.BigEndian.Uint16(rest) != firstTile; {
		end := 2 + int(binary.BigEndian.Uint16(rest[2:]))
		if binary.BigEndian.Uint16(rest) == comment {
			p.describe("comment", string(rest[6:end]))
			clear(rest[6:end])
		}
		rest = rest[end:]
	}
}
