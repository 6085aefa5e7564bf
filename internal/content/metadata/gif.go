package metadata

// readGIF keeps the frames, their timing and the count of loops.
func readGIF(p part, file []byte) ([]byte, error) {
	const image, extension, trailer, control, comment = 0x2c, 0x21, 0x3b, 0xf9, 0xfe
	palette := func(flags byte) int { return int(flags>>7) * 3 << (flags&7 + 1) }
	// blocks returns where the run of counted blocks that starts at from ends.
	blocks := func(from int) int {
		for file[from] != 0 {
			from += 1 + int(file[from])
		}
		return from + 1
	}
	at := 13 + palette(file[10])
	out := append(make([]byte, 0, len(file)), file[:at]...)
	for file[at] != trailer {
		start := at
		switch file[at] {
		case image:
			at = blocks(at + 11 + palette(file[at+9]))
		case extension:
			at = blocks(at + 2)
		default:
			return nil, errDamaged
		}
		switch block := file[start:at]; {
		case block[0] == image, block[1] == control, hasAt(block, 3, "NETSCAPE2.0") && len(block) == 19:
			out = append(out, block...)
		case block[1] == comment:
			p.describe("comment", string(block[3:]))
		case hasAt(block, 3, "XMP DataXMP"):
			const ramp = 258 // lets a reader of blocks skip the packet
			p.xmp(block[14 : len(block)-ramp])
		default:
			p.unknown("GIF extension", block)
		}
	}
	p.trailing(file[at+1:])
	return append(out, trailer), nil
}
