package metadata

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
)

const thumbnail = "a thumbnail, which may show what was cropped or painted out"

// The tags of TIFF and EXIF that need handling.
const (
	tagSubfileType      = 0x00fe
	tagCompression      = 0x0103
	tagStripOffsets     = 0x0111
	tagOrientation      = 0x0112
	tagStripSizes       = 0x0117
	tagTileOffsets      = 0x0144
	tagTileSizes        = 0x0145
	tagSubDirectories   = 0x014a
	tagThumbnailOffset  = 0x0201
	tagThumbnailSize    = 0x0202
	tagXMP              = 0x02bc
	tagIPTC             = 0x83bb
	tagPhotoshop        = 0x8649
	tagEXIFDirectory    = 0x8769
	tagProfile          = 0x8773
	tagGPSDirectory     = 0x8825
	tagMakerNote        = 0x927c
	tagUserComment      = 0x9286
	tagInteropDirectory = 0xa005
	tagDNGVersion       = 0xc612
)

// The types of a tag's value that need handling, and the sizes of all.
const (
	typeText     = 2
	typeShort    = 3
	typeRational = 5
)

var typeSizes = [...]int{1: 1, 2: 1, 3: 2, 4: 4, 5: 8, 6: 1, 7: 1, 8: 2, 9: 4, 10: 8, 11: 4, 12: 8, 13: 4}

var (
	tagNames = map[uint16]string{
		0x010d: "DocumentName", 0x010e: "ImageDescription", 0x010f: "Make", 0x0110: "Model", 0x0131: "Software", 0x0132: "ModifyDate",
		0x013b: "Artist", 0x013c: "HostComputer", 0x8298: "Copyright", 0x9003: "DateTimeOriginal", 0x9004: "CreateDate",
		0x9010: "OffsetTime", 0x9011: "OffsetTime", 0x9012: "OffsetTime", 0x9c9b: "XPTitle", 0x9c9c: "XPComment", 0x9c9d: "XPAuthor",
		0x9c9e: "XPKeywords", 0x9c9f: "XPSubject", 0xa420: "ImageUniqueID", 0xa430: "OwnerName", 0xa431: "SerialNumber",
		0xa433: "LensMake", 0xa434: "LensModel", 0xa435: "LensSerialNumber", 0xc62f: "CameraSerialNumber",
	}
	gpsNames = map[uint16]string{
		2: "GPSLatitude", 4: "GPSLongitude", 6: "GPSAltitude", 20: "GPSDestLatitude", 22: "GPSDestLongitude",
		28: "GPSAreaInformation", 29: "GPSDateStamp",
	}
	// layoutTags say how to draw the pixels. exposureTags say how the camera was set, and nothing of whose it is.
	layoutTags = [][2]uint16{
		{0x00fe, 0x010a}, {0x0111, 0x011c}, {0x011e, 0x012d}, {0x013d, 0x0147}, {0x014c, 0x014c}, {0x0150, 0x0150},
		{0x0152, 0x0156}, {0x015b, 0x015b}, {0x0201, 0x0214},
	}
	exposureTags = [][2]uint16{
		{0x0001, 0x0002}, {0x1001, 0x1002}, {0x829a, 0x829d}, {0x8822, 0x8835}, {0x9000, 0x9000}, {0x9101, 0x9214},
		{0x9290, 0x9292},
		{0xa000, 0xa003}, {0xa20b, 0xa40c}, {0xa432, 0xa432}, {0xa460, 0xa500}, {0xea1d, 0xea1d},
	}
)

func within(ranges [][2]uint16, tag uint16) bool {
	return slices.ContainsFunc(ranges, func(r [2]uint16) bool { return r[0] <= tag && tag <= r[1] })
}

// tiff walks the directories of a TIFF file or an EXIF block. Its copy has the
// same offsets, and zeros wherever there was something besides the picture.
type tiff struct {
	part
	file, out []byte
	order     binary.ByteOrder
	// explained is the bytes that something refers to.
	explained   []span
	visited     map[int]bool
	orientation int
	// raw is set for a camera's raw format, which cannot be opened without its maker's tags.
	raw bool
}

type tiffEntry struct {
	tag, kind uint16
	// self is the entry in its directory, and value may be inside it.
	self, value span
}

func walkTIFF(p part, file []byte) *tiff {
	const header = 8
	t := &tiff{part: p, file: file, out: make([]byte, len(file)), order: binary.LittleEndian, visited: map[int]bool{}}
	if file[0] == 'M' {
		t.order = binary.BigEndian
	}
	t.raw = t.order.Uint16(file[2:]) != 42 || hasAt(file, header, "CR")
	t.explained = []span{{0, header}}
	t.keep(span{0, header})
	for at := int(t.order.Uint32(file[4:])); at != 0; {
		at = t.page(at)
	}
	for _, gap := range gaps(len(file), t.explained) {
		p.unknown("bytes that no tag refers to", gap.of(file))
	}
	return t
}

func readTIFF(p part, file []byte) ([]byte, error) {
	if t := walkTIFF(p, file); !t.raw {
		return t.out, nil
	}
	return nil, unread("raw photos are only partly read and cannot be cleaned; export it as JPEG")
}

// exif reports on an EXIF block. It returns one that has only the orientation, or nil if the picture is upright.
func (p part) exif(block []byte) (kept []byte) {
	p.in("EXIF").readAs(func(p part, block []byte) ([]byte, error) {
		if turn := walkTIFF(p, block).orientation; turn > 1 && turn <= 8 {
			kept = orientationOnly(turn)
		}
		return nil, nil
	}, bytes.TrimPrefix(block, []byte(exifPrefix)))
	return kept
}

func orientationOnly(turn int) []byte {
	return []byte{'M', 'M', 0, 42, 0, 0, 0, 8, 0, 1, tagOrientation >> 8, tagOrientation & 0xff, 0, typeShort, 0, 0, 0, 1, 0, byte(turn), 0, 0, 0, 0, 0, 0}
}

func (t *tiff) keep(s span) { copy(s.of(t.out), s.of(t.file)) }

// directory returns the entries at an offset, and the offset of the next directory.
func (t *tiff) directory(at int) (entries []tiffEntry, next int) {
	if t.visited[at] {
		panic(errDamaged)
	}
	t.visited[at] = true
	end := at + 2 + 12*int(t.order.Uint16(t.file[at:]))
	for from := at + 2; from < end; from += 12 {
		e := tiffEntry{tag: t.order.Uint16(t.file[from:]), kind: t.order.Uint16(t.file[from+2:]), self: span{from, from + 12}}
		start, size := from+8, typeSizes[e.kind]*int(t.order.Uint32(t.file[from+4:]))
		if size > 4 {
			start = int(t.order.Uint32(t.file[start:]))
		}
		if e.value = (span{start, start + size}); e.value.end > len(t.file) {
			t.add(Unchecked, fmt.Sprintf("tag %#04x", e.tag), string(errDamaged))
			continue
		}
		entries, t.explained = append(entries, e), append(t.explained, e.value)
	}
	t.explained = append(t.explained, span{at, end + 4})
	if end+4 > len(t.file) {
		return entries, 0
	}
	return entries, int(t.order.Uint32(t.file[end:]))
}

// page reads the directory of one picture, and writes it back with only the entries that draw it.
func (t *tiff) page(at int) (next int) {
	first := len(t.visited) == 0
	entries, next := t.directory(at)
	layout, to := map[uint16][]int{}, at+2
	for _, e := range entries {
		switch {
		case within(layoutTags, e.tag) && e.kind != typeText:
			layout[e.tag] = t.numbers(e)
			fallthrough
		case e.tag == tagProfile:
			to += copy(t.out[to:], e.self.of(t.file))
			if e.value.end-e.value.start > 4 {
				t.keep(e.value)
			}
			if e.tag == tagProfile {
				copy(e.value.of(t.out), t.profile(e.value.of(t.file)))
			}
		default:
			t.entry(e)
		}
	}
	t.order.PutUint16(t.out[at:], uint16((to-at)/12))
	t.order.PutUint32(t.out[to:], uint32(next))
	if turn := layout[tagOrientation]; first && len(turn) == 1 {
		t.orientation = turn[0]
	}
	t.pixels(layout)
	return next
}

func (t *tiff) pixels(layout map[uint16][]int) {
	const reducedSize, oldJPEG, jpeg = 1, 6, 7
	is := func(tag uint16, value int) bool { return slices.Contains(layout[tag], value) }
	if layout[tagThumbnailOffset] != nil || is(tagSubfileType, reducedSize) {
		t.add(Hidden, "", thumbnail)
	}
	for _, tags := range [][2]uint16{{tagStripOffsets, tagStripSizes}, {tagTileOffsets, tagTileSizes}, {tagThumbnailOffset, tagThumbnailSize}} {
		for i, start := range layout[tags[0]] {
			piece := span{min(start, len(t.file)), min(start+layout[tags[1]][i], len(t.file))}
			t.explained = append(t.explained, piece)
			t.keep(piece)
			if data := piece.of(t.file); (is(tagCompression, jpeg) || is(tagCompression, oldJPEG)) && hasAt(data, 0, "\xff\xd8\xff") {
				overwrite(piece.of(t.out), t.readAs(readJPEG, data))
			}
		}
	}
}

// entry reports on a tag that is not needed to draw the picture.
func (t *tiff) entry(e tiffEntry) {
	data := e.value.of(t.file)
	switch e.tag {
	case tagEXIFDirectory, tagInteropDirectory, tagGPSDirectory:
		entries, _ := t.directory(int(t.order.Uint32(data)))
		for _, inner := range entries {
			if e.tag == tagGPSDirectory {
				t.position(inner, entries)
			} else {
				t.entry(inner)
			}
		}
	case tagSubDirectories, tagDNGVersion:
		t.raw = true
		t.unknown("further pictures", data)
	case tagXMP:
		t.xmp(data)
	case tagIPTC:
		t.in("IPTC").readAs(readIPTC, data)
	case tagPhotoshop:
		t.in("Photoshop").readAs(readPhotoshop, data)
	case tagMakerNote:
		t.add(Unchecked, "MakerNote", "the maker's notes are not read, and often hold a serial number or a name")
	case tagUserComment:
		t.describe("UserComment", strings.ReplaceAll(string(data[min(8, len(data)):]), "\x00", "")) // past the name of its encoding
	default:
		unnamed := fmt.Sprintf("tag %#04x", e.tag)
		switch name, named := tagNames[e.tag]; {
		case named:
			t.describe(name, t.text(e))
		case e.kind == typeText && len(data) > 4:
			t.describe(unnamed, t.text(e))
		case !within(exposureTags, e.tag) && !within(layoutTags, e.tag):
			t.unknown(unnamed, data)
		}
	}
}

// position reports one of the GPS tags. The tag before a latitude or a longitude has its direction.
func (t *tiff) position(e tiffEntry, all []tiffEntry) {
	const version = 0
	value := t.text(e)
	// A camera with no fix writes zeros, and the letters for north and east.
	if name, named := gpsNames[e.tag]; named && strings.Trim(value, "0 ") != "" {
		if slices.ContainsFunc(all, func(ref tiffEntry) bool { return ref.tag == e.tag-1 && (t.text(ref) == "S" || t.text(ref) == "W") }) {
			value = "-" + value
		}
		t.add(kindOf(name, Location), name, value)
	} else if e.tag != version && len(strings.Trim(value, "0 ")) > 1 {
		t.add(Detail, fmt.Sprintf("GPS tag %d", e.tag), value)
	}
}

func (t *tiff) numbers(e tiffEntry) (numbers []int) {
	size := min(typeSizes[e.kind], 4)
	for data := e.value.of(t.file); size > 1 && len(data) > 0; data = data[size:] {
		if size == 2 {
			numbers = append(numbers, int(t.order.Uint16(data)))
		} else {
			numbers = append(numbers, int(t.order.Uint32(data)))
		}
	}
	return numbers
}

// text words a value. Up to three fractions are taken as degrees, minutes and seconds.
func (t *tiff) text(e tiffEntry) string {
	switch numbers := t.numbers(e); {
	case e.kind == typeRational:
		sum, unit := 0.0, 1.0
		for fraction := range slices.Chunk(numbers, 2) {
			sum, unit = sum+float64(fraction[0])/float64(max(1, fraction[1]))/unit, unit*60
		}
		return fmt.Sprintf("%.7g", sum)
	case numbers != nil:
		return strings.Trim(fmt.Sprint(numbers), "[]")
	}
	return strings.ReplaceAll(string(e.value.of(t.file)), "\x00", "")
}
