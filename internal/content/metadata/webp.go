package metadata

import (
	"encoding/binary"
	"slices"
)

func readWebP(p part, file []byte) ([]byte, error) {
	const header, hasEXIF, hasXMP = 12, 0x08, 0x04
	end := 8 + int(binary.LittleEndian.Uint32(file[4:]))
	p.trailing(file[end:])
	out, turned := slices.Clone(file[:header]), false
	for rest := file[header:end:end]; len(rest) > 0; {
		size := int(binary.LittleEndian.Uint32(rest[4:]))
		kind, data := string(rest[:4]), rest[8:8+size:8+size]
		rest = rest[min(len(rest), 8+size+size%2):]
		switch kind {
		case "VP8 ", "VP8L", "VP8X", "ALPH", "ANIM", "ANMF":
		case "ICCP":
			data = p.profile(data)
		case "EXIF":
			data = p.exif(data)
			turned = turned || data != nil
		case "XMP ":
			p.xmp(data)
			continue
		default:
			p.unknown("WebP chunk "+kind, data)
			continue
		}
		if data != nil {
			out = append(binary.LittleEndian.AppendUint32(append(out, kind...), uint32(len(data))), data...)
			out = append(out, make([]byte, len(data)%2)...)
		}
	}
	if hasAt(out, header, "VP8X") {
		if out[header+8] &^= hasXMP; !turned {
			out[header+8] &^= hasEXIF
		}
	}
	binary.LittleEndian.PutUint32(out[4:], uint32(len(out)-8))
	return out, nil
}
