package metadata

import (
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"unicode"
)

const pngSignature = "\x89PNG\r\n\x1a\n"

// pngPicture is the chunks that draw the picture.
var pngPicture = setOf("IHDR PLTE IDAT IEND tRNS gAMA cHRM sRGB sBIT pHYs bKGD hIST cICP mDCV cLLI acTL fcTL fdAT")

func readPNG(p part, file []byte) ([]byte, error) {
	out := append(make([]byte, 0, len(file)), pngSignature...)
	for rest := file[len(pngSignature):]; ; {
		end := 8 + int(binary.BigEndian.Uint32(rest))
		kind, data := string(rest[4:8]), rest[8:end:end]
		rest = rest[end+4:]
		kept, err := pngChunk(p, kind, data)
		if err != nil {
			return nil, err
		}
		if kept != nil {
			start := len(out) + 4
			out = append(append(binary.BigEndian.AppendUint32(out, uint32(len(kept))), kind...), kept...)
			out = binary.BigEndian.AppendUint32(out, crc32.ChecksumIEEE(out[start:]))
		}
		if kind == "IEND" {
			p.trailing(rest)
			return out, nil
		}
	}
}

// pngChunk returns what to keep of a chunk, or nil.
func pngChunk(p part, kind string, data []byte) (kept []byte, err error) {
	keyword, text, _ := bytes.Cut(data, []byte{0})
	switch kind {
	case "eXIf":
		return p.exif(data), nil
	case "iCCP":
		if name := string(keyword); !bytes.HasPrefix(bytes.ToLower(keyword), []byte("icc")) && !stockText.MatchString(name) {
			p.add(Device, "colour profile", name)
		}
		profile, err := p.inflate(text[1:])
		if err != nil {
			return nil, err
		}
		return slices.Concat([]byte("icc\x00\x00"), deflate(p.profile(profile))), nil
	case "tIME":
		p.add(Time, "PNG time", fmt.Sprintf("%d-%02d-%02d %02d:%02d", binary.BigEndian.Uint16(data), data[2], data[3], data[4], data[5]))
		return nil, nil
	case "tEXt":
	case "zTXt":
		text, err = p.inflate(text[1:])
	case "iTXt":
		compressed := text[0] != 0
		if text = bytes.SplitN(text[2:], []byte{0}, 3)[2]; compressed { // past the language and the translated keyword
			text, err = p.inflate(text)
		}
	default:
		if pngPicture[kind] {
			return data, nil
		} else if unicode.IsUpper(rune(kind[0])) { // the picture cannot be drawn without it
			return nil, errDamaged
		}
		p.unknown("PNG chunk "+kind, data)
		return nil, nil
	}
	switch key := string(keyword); {
	case key == "XML:com.adobe.xmp":
		p.xmp(text)
	case hasAt(keyword, 0, "Raw profile type "):
		p.add(Unchecked, key, "metadata that a converter copied in as text is not read")
	default:
		p.in("PNG").describe(key, string(text))
	}
	return nil, err
}

func (x *examination) inflate(data []byte) ([]byte, error) {
	r, err := zlib.NewReader(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	return x.unpack(r)
}

func deflate(data []byte) []byte {
	var b bytes.Buffer
	w := zlib.NewWriter(&b)
	_, _ = w.Write(data) // a buffer does not fail
	_ = w.Close()
	return b.Bytes()
}
