package metadata

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
)

// The markers of JPEG that need handling.
const (
	jpegEnd     = 0xd9
	jpegScan    = 0xda
	jpegJFIF    = 0xe0
	jpegEXIF    = 0xe1
	jpegProfile = 0xe2
	jpegAdobe   = 0xee
	jpegComment = 0xfe
)

// What the application segments start with.
const (
	exifPrefix        = "Exif\x00\x00"
	xmpPrefix         = "http://ns.adobe.com/xap/1.0/\x00"
	extendedXMPPrefix = "http://ns.adobe.com/xmp/extension/\x00"
	photoshopPrefix   = "Photoshop 3.0\x00"
	profilePrefix     = "ICC_PROFILE\x00"
)

// jpegCopy is a JPEG's cleaned copy so far, and the blocks that span several segments.
type jpegCopy struct {
	out                             []byte
	extendedXMP, photoshop, profile []byte
	// profilePlaces is where in out the pieces of the profile are.
	profilePlaces []span
}

// readJPEG keeps the compressed pixels bit for bit, with the orientation and the colours.
func readJPEG(p part, file []byte) ([]byte, error) {
	c := jpegCopy{out: append(make([]byte, 0, len(file)), file[:2]...)}
	rest := file[2:]
	for len(rest) > 0 {
		stray := bytes.IndexByte(rest, 0xff)
		p.unknown("bytes between segments", rest[:stray])
		rest = rest[stray:]
		for rest[0] == 0xff {
			rest = rest[1:]
		}
		marker := rest[0]
		if marker == jpegEnd {
			p.trailing(rest[1:])
			break
		}
		end := 1 + int(binary.BigEndian.Uint16(rest[1:]))
		c.segment(p, marker, rest[3:end:end])
		if rest = rest[end:]; marker == jpegScan {
			n := scanLength(rest)
			c.out, rest = append(c.out, rest[:n]...), rest[n:]
		}
	}
	if c.extendedXMP != nil {
		p.in("extended XMP").readAs(readXMP, c.extendedXMP)
	}
	p.in("Photoshop").readAs(readPhotoshop, c.photoshop)
	if c.profile != nil {
		profile := p.profile(c.profile)
		for _, place := range c.profilePlaces {
			profile = profile[copy(place.of(c.out), profile):]
		}
	}
	return append(c.out, 0xff, jpegEnd), nil
}

// scanLength finds the marker that ends compressed pixels.
func scanLength(data []byte) int {
	for at := 0; ; at++ {
		n := bytes.IndexByte(data[at:], 0xff)
		if at += n; n < 0 || at+1 == len(data) {
			return len(data)
		}
		if next := data[at+1]; next != 0 && next != 0xff && (next < 0xd0 || next > 0xd7) { // not an escape, a fill or a restart
			return at
		}
	}
}

func (c *jpegCopy) segment(p part, marker byte, data []byte) {
	switch {
	case marker >= 0xc0 && marker <= 0xdf, marker == jpegAdobe && len(data) == 12 && hasAt(data, 0, "Adobe"):
		c.keep(marker, data)
	case marker == jpegJFIF && hasAt(data, 0, "JFIF\x00"):
		const beforeThumbnail = 12
		if !isPadding(data[beforeThumbnail:]) {
			p.add(Hidden, "JFIF", thumbnail)
		}
		c.keep(marker, slices.Concat(data[:beforeThumbnail], []byte{0, 0}))
	case marker == jpegEXIF && hasAt(data, 0, exifPrefix):
		if kept := p.exif(data); kept != nil {
			c.keep(marker, append([]byte(exifPrefix), kept...))
		}
	case marker == jpegProfile && hasAt(data, 0, profilePrefix):
		piece := data[len(profilePrefix)+2:] // past its number and their count
		c.keep(marker, data)
		c.profile, c.profilePlaces = append(c.profile, piece...), append(c.profilePlaces, span{len(c.out) - len(piece), len(c.out)})
	case hasAt(data, 0, xmpPrefix):
		p.xmp(data[len(xmpPrefix):])
	case hasAt(data, 0, extendedXMPPrefix):
		c.extendedXMP = append(c.extendedXMP, data[len(extendedXMPPrefix)+40:]...) // past its digest, length and offset
	case hasAt(data, 0, photoshopPrefix):
		c.photoshop = append(c.photoshop, data[len(photoshopPrefix):]...)
	case marker == jpegComment:
		p.describe("comment", string(data))
	default:
		p.unknown(fmt.Sprintf("JPEG segment %X", marker), data)
	}
}

func (c *jpegCopy) keep(marker byte, data []byte) {
	c.out = append(binary.BigEndian.AppendUint16(append(c.out, 0xff, marker), uint16(len(data)+2)), data...)
}

// readPhotoshop reports on Photoshop's resources, where IPTC's captions live. It keeps none.
func readPhotoshop(p part, rest []byte) ([]byte, error) {
	for !isPadding(rest) {
		id, name := binary.BigEndian.Uint16(rest[4:]), rest[7:7+int(rest[6])]
		p.describe("name", string(name))
		rest = rest[6+(len(name)+2)&^1:]
		size := int(binary.BigEndian.Uint32(rest))
		data := rest[4 : 4+size : 4+size]
		rest = rest[min(len(rest), 4+size+size%2):]
		switch id {
		case 0x0404:
			p.in("IPTC").readAs(readIPTC, data)
		case 0x0422:
			p.exif(data)
		case 0x0424:
			p.xmp(data)
		case 0x0409, 0x040c:
			p.add(Hidden, "", thumbnail)
		case 0x03ed, 0x0425: // the resolution, and a digest of the captions
		default:
			p.unknown("other resources", data)
		}
	}
	return nil, nil
}

var iptcNames = map[byte]string{
	5: "ObjectName", 25: "Keywords", 55: "DateCreated", 80: "By-line", 90: "City", 92: "Sub-location", 95: "Province-State",
	101: "Country", 105: "Headline", 110: "Credit", 116: "CopyrightNotice", 118: "Contact", 120: "Caption", 122: "Writer-Editor",
}

func readIPTC(p part, rest []byte) ([]byte, error) {
	const marker, applicationRecord, version, characterSet = 0x1c, 2, 0, 90
	for !isPadding(rest) {
		if rest[0] != marker {
			return nil, errDamaged
		}
		record, number, end := rest[1], rest[2], 5+int(binary.BigEndian.Uint16(rest[3:]))
		switch name, named := iptcNames[number]; {
		case record == applicationRecord && named:
			p.describe(name, string(rest[5:end]))
		case number != version && number != characterSet:
			p.describe(fmt.Sprintf("%d:%d", record, number), string(rest[5:end]))
		}
		rest = rest[end:]
	}
	return nil, nil
}
