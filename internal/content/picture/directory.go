package picture

import (
	"bytes"
	"encoding/binary"
	"image"
	"maps"
	"slices"

	"github.com/hhrutter/tiff"
)

// tag names a field of a TIFF directory.
type tag uint16

const (
	tagWidth           tag = 256
	tagHeight          tag = 257
	tagBitsPerSample   tag = 258
	tagCompression     tag = 259
	tagPhotometric     tag = 262
	tagFillOrder       tag = 266
	tagStripOffsets    tag = 273
	tagOrientation     tag = 274
	tagSamplesPerPixel tag = 277
	tagRowsPerStrip    tag = 278
	tagStripSizes      tag = 279
	tagXResolution     tag = 282
	tagYResolution     tag = 283
	tagPlanar          tag = 284
	tagGroup3Options   tag = 292
	tagTileWidth       tag = 322
	tagTileHeight      tag = 323
	tagTileOffsets     tag = 324
	tagTileSizes       tag = 325
	tagExtraSamples    tag = 338
)

const (
	entrySize                         = 12
	typeShort, typeLong, typeRational = 3, 4, 5
)

type byteOrder interface {
	binary.ByteOrder
	binary.AppendByteOrder
}

func orderOf(file []byte) byteOrder {
	if file[0] == 'I' {
		return binary.LittleEndian
	}
	return binary.BigEndian
}

// directory describes one page of a TIFF file.
type directory struct {
	file    []byte
	order   byteOrder
	start   int64
	entries map[tag][]byte
}

// directoryAt reads as much of one as the file has.
func directoryAt(file []byte, start int64) directory {
	d := directory{file, orderOf(file), start, map[tag][]byte{}}
	if count := d.bytesAt(start, 2); count != nil {
		for entry := range slices.Chunk(d.bytesAt(start+2, entrySize*int64(d.order.Uint16(count))), entrySize) {
			d.entries[tag(d.order.Uint16(entry))] = entry
		}
	}
	return d
}

// bytesAt returns nil for what reaches beyond the file.
func (d directory) bytesAt(offset, size int64) []byte {
	if offset+size > int64(len(d.file)) {
		return nil
	}
	return d.file[offset : offset+size]
}

// values returns a field's whole numbers. A fraction is two.
func (d directory) values(field tag) (values []uint32) {
	entry := d.entries[field]
	if entry == nil {
		return nil
	}
	kind := d.order.Uint16(entry[2:])
	size := int64(d.order.Uint32(entry[4:])) * map[uint16]int64{typeShort: 2, typeLong: 4, typeRational: 8}[kind]
	data := entry[8 : 8+min(size, 4)]
	if size > 4 {
		data = d.bytesAt(int64(d.order.Uint32(entry[8:])), size)
	}
	if kind == typeShort {
		for value := range slices.Chunk(data, 2) {
			values = append(values, uint32(d.order.Uint16(value)))
		}
		return values
	}
	for value := range slices.Chunk(data, 4) {
		values = append(values, d.order.Uint32(value))
	}
	return values
}

// value returns a field's first number, or zero.
func (d directory) value(field tag) int { return int(append(d.values(field), 0)[0]) }

// blockFields returns those that say where a page's strips or tiles are, and how long.
func (d directory) blockFields() (offsets, sizes tag) {
	if d.entries[tagTileOffsets] != nil {
		return tagTileOffsets, tagTileSizes
	}
	return tagStripOffsets, tagStripSizes
}

// decode has the library decode the page as if some fields had other values, or with nil were missing.
func (d directory) decode(changes map[tag][]uint32) (image.Image, error) {
	if len(changes) == 0 {
		return tiff.DecodeAt(bytes.NewReader(d.file), d.start)
	}
	file, entries := slices.Clip(d.file), maps.Clone(d.entries)
	for field, values := range changes {
		if delete(entries, field); len(values) == 0 {
			continue
		}
		content := values[0]
		if len(values) > 1 {
			content = uint32(len(file))
			for _, value := range values {
				file = d.order.AppendUint32(file, value)
			}
		}
		entry := d.order.AppendUint16(d.order.AppendUint16(nil, uint16(field)), typeLong)
		entries[field] = d.order.AppendUint32(d.order.AppendUint32(entry, uint32(len(values))), content)
	}
	start := len(file)
	file = d.order.AppendUint16(file, uint16(len(entries)))
	for _, field := range slices.Sorted(maps.Keys(entries)) {
		file = append(file, entries[field]...)
	}
	return tiff.DecodeAt(bytes.NewReader(d.order.AppendUint32(file, 0)), int64(start))
}
