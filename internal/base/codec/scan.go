package codec

import "fmt"

// Scanner reads deterministic CBOR in place, for a value of fixed shape that is
// decoded too often for [Unmarshal]. After the first fault it returns only zeros.
type Scanner struct {
	input  []byte
	offset int
	failed bool
}

// The major types of RFC 8949, section 3.1.
const (
	majorUint   = 0
	majorBytes  = 2
	majorMap    = 5
	majorSimple = 7

	simpleTrue = 21
)

// Scan starts at the beginning of input.
func Scan(input []byte) Scanner { return Scanner{input: input} }

// Offset returns how many bytes have been read.
func (s *Scanner) Offset() int { return s.offset }

// Require fails the scan unless ok, which it returns if the scan has not failed.
func (s *Scanner) Require(ok bool) bool {
	s.failed = s.failed || !ok
	return !s.failed
}

// Close reports whether every read succeeded and nothing is left.
func (s *Scanner) Close() error {
	if !s.Require(s.offset == len(s.input)) {
		return fmt.Errorf("%w: not canonical CBOR", ErrEncoding)
	}
	return nil
}

// Uint reads an unsigned integer.
func (s *Scanner) Uint() uint64 { return s.head(majorUint) }

// Map reads how many pairs follow. The caller checks the order of their keys.
func (s *Scanner) Map() uint64 { return s.head(majorMap) }

// Bytes reads a byte string, and returns that part of the input.
func (s *Scanner) Bytes() []byte { return s.take(s.head(majorBytes)) }

// True reads the value true.
func (s *Scanner) True() { s.Require(s.head(majorSimple) == simpleTrue) }

func (s *Scanner) take(n uint64) []byte {
	if !s.Require(n <= uint64(len(s.input)-s.offset)) {
		return nil
	}
	s.offset += int(n)
	return s.input[s.offset-int(n) : s.offset]
}

// head reads the argument of an item, which must be in its shortest form.
func (s *Scanner) head(major byte) (value uint64) {
	if !s.Require(s.offset < len(s.input) && s.input[s.offset]>>5 == major) {
		return 0
	}
	info := s.input[s.offset] & 31
	if s.offset++; info < 24 {
		return uint64(info)
	}
	least := [...]uint64{24, 1 << 8, 1 << 16, 1 << 32} // in 1, 2, 4 and 8 bytes
	if !s.Require(int(info-24) < len(least)) {
		return 0
	}
	for _, b := range s.take(1 << (info - 24)) {
		value = value<<8 | uint64(b)
	}
	if !s.Require(value >= least[info-24]) {
		return 0
	}
	return value
}
