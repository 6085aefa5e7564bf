package metadata

import (
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"strings"
)

// pngText reads PNG's text chunks, XMP among them, which the library passes over.
func (x *examination) pngText(where string, file []byte) error {
	const signature, framing = 8, 12
	for rest := file[min(signature, len(file)):]; len(rest) >= framing && x.ctx.Err() == nil; {
		size := binary.BigEndian.Uint32(rest)
		if int64(size) > int64(len(rest)-framing) {
			break
		}
		key, text, err := x.pngChunk(string(rest[4:8]), rest[8:8+size])
		switch {
		case err != nil:
			return err
		case key == "XML:com.adobe.xmp":
			x.attempt(where+"XMP", func() error { return x.xml(where+"XMP", bytes.NewReader(text)) })
		case strings.HasPrefix(key, "Raw profile type ") && !strings.HasSuffix(key, " icc") && !strings.HasSuffix(key, " iptc"):
			x.add(Unchecked, where+"PNG "+key, "metadata that a converter copied in as text is not read")
		default:
			x.add(revealing(key), where+"PNG "+key, string(text))
		}
		rest = rest[framing+size:]
	}
	return x.ctx.Err()
}

// pngChunk returns the keyword and text of a chunk, or nothing if it is of another kind.
func (x *examination) pngChunk(kind string, data []byte) (key string, text []byte, _ error) {
	keyword, text, _ := bytes.Cut(data, []byte{0})
	compressed := kind == "zTXt"
	switch {
	case kind == "tEXt":
	case kind == "zTXt" && len(text) > 0:
		text = text[1:] // past the method
	case kind == "iTXt" && len(text) > 1:
		parts := bytes.SplitN(text[2:], []byte{0}, 3) // language, translated keyword, text
		compressed, text = text[0] != 0, parts[len(parts)-1]
	default:
		return "", nil, nil
	}
	if !compressed {
		return string(keyword), text, nil
	}
	r, err := zlib.NewReader(bytes.NewReader(text))
	if err == nil {
		text, err = x.unpack(r)
	}
	return string(keyword), text, err
}
