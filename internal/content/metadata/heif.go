package metadata

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
)

var (
	heifPictures   = setOf("hvc1 av01 grid iovl iden tmap")
	heifProperties = setOf("hvcC av1C ispe pixi colr irot imir clap pasp auxC clli mdcv amve a1op a1lx lsel rloc")
)

// removedItem is the type given to an item that has been emptied. Readers pass over types that they do not know.
const removedItem = "free"

// heif reads a HEIC or AVIF photo. Its items are found by offset, so the copy is blanked in place.
type heif struct {
	part
	file, out []byte
	items     map[int]*heifItem
	// stores is the boxes that hold the items' data. inline is the one that offsets may be relative to.
	stores []span
	inline span
}

type heifItem struct {
	// kind is the item's type, followed by its name.
	kind        span
	extents     []span
	isInline    bool
	isThumbnail bool
}

func readHEIF(p part, file []byte) ([]byte, error) {
	h := &heif{part: p, file: file, out: slices.Clone(file), items: map[int]*heifItem{}}
	for b := range boxes(file, span{0, len(file)}) {
		switch b.kind {
		case "ftyp":
		case "mdat":
			h.stores = append(h.stores, b.body)
		case "meta":
			for inner := range boxes(file, b.after(4)) {
				h.table(inner)
			}
		case "moov":
			return nil, unread("sequences of pictures are not read")
		default:
			h.drop(b)
		}
	}
	explained := gaps(len(file), h.stores)
	for _, id := range slices.Sorted(maps.Keys(h.items)) {
		explained = append(explained, h.content(h.items[id])...)
	}
	for _, gap := range gaps(len(file), explained) {
		p.unknown("bytes that no item refers to", gap.of(file))
		clear(gap.of(h.out))
	}
	return h.out, nil
}

func (h *heif) drop(b box) {
	h.unknown("box "+b.kind, b.body.of(h.file))
	b.free(h.out)
}

func (h *heif) item(id int) *heifItem {
	if h.items[id] == nil {
		h.items[id] = &heifItem{}
	}
	return h.items[id]
}

// table reads one of the boxes that describe the items.
func (h *heif) table(b box) {
	// A box's version decides whether it counts and names items in two bytes or in four.
	width := func(b box, wideFrom byte) int {
		if h.file[b.body.start] >= wideFrom {
			return 4
		}
		return 2
	}
	switch b.kind {
	case "hdlr", "dinf", "pitm", "grpl":
	case "idat":
		h.stores, h.inline = append(h.stores, b.body), b.body
	case "iinf":
		for entry := range boxes(h.file, b.after(4+width(b, 1))) {
			f := fields(entry.after(4).of(h.file))
			h.item(f.next(width(entry, 3))).kind = entry.after(4 + width(entry, 3) + 2)
		}
	case "iref":
		for reference := range boxes(h.file, b.after(4)) {
			if f := fields(reference.body.of(h.file)); reference.kind == "thmb" {
				h.item(f.next(width(b, 1))).isThumbnail = true
				copy(h.out[reference.whole.start+4:], "cdsc") // it now merely describes the picture
			}
		}
	case "iloc":
		h.locations(fields(b.body.of(h.file)), width(b, 2))
	case "iprp":
		for group := range boxes(h.file, b.body) {
			if group.kind == "ipco" {
				h.properties(group)
			}
		}
	default:
		h.drop(b)
	}
}

func (h *heif) locations(f fields, idSize int) {
	version, sizes := f.next(4)>>24, f.next(2)
	offsetSize, lengthSize, baseSize, indexSize := sizes>>12, sizes>>8&15, sizes>>4&15, sizes&15*min(version, 1)
	for range f.next(idSize) {
		item := h.item(f.next(idSize))
		item.isInline = f.next(2*min(version, 1))&15 == 1
		f.next(2) // the file that holds it
		base := f.next(baseSize)
		for range f.next(2) {
			f.next(indexSize)
			start := base + f.next(offsetSize)
			item.extents = append(item.extents, span{start, start + f.next(lengthSize)})
		}
	}
}

func (h *heif) properties(group box) {
	for b := range boxes(h.file, group.body) {
		switch data := b.body.of(h.file); {
		case !heifProperties[b.kind]:
			h.drop(b)
		case b.kind == "colr" && !hasAt(data, 0, "nclx"):
			copy(b.after(4).of(h.out), h.profile(data[4:]))
		}
	}
}

// content reads an item, blanks it unless it is part of the picture, and returns where it is.
func (h *heif) content(item *heifItem) (places []span) {
	for _, s := range item.extents {
		if item.isInline {
			s = span{h.inline.start + s.start, h.inline.start + s.end}
		}
		places = append(places, s)
	}
	label := item.kind.of(h.file)
	kind := string(label[:4])
	if heifPictures[kind] && !item.isThumbnail {
		return places
	}
	var data []byte
	for _, s := range places {
		data = append(data, s.of(h.file)...)
		clear(s.of(h.out))
	}
	switch {
	case isPadding(data):
	case item.isThumbnail:
		h.add(Hidden, "", thumbnail)
	case kind == "Exif": // the orientation that counts is a property
		h.exif(data[4+binary.BigEndian.Uint32(data):])
	case kind == "mime" && bytes.Contains(label, []byte("rdf+xml")):
		h.xmp(data)
	default:
		h.unknown("item "+kind, data)
	}
	overwrite(item.kind.of(h.out), []byte(removedItem))
	return places
}
