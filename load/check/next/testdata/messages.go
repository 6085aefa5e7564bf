package protocol

// News may be skipped.
type News struct{}

// Vow may not be, so this release reads it and does not write it.
type Vow struct{}

func (*News) tag() tag { return 250 }
func (*Vow) tag() tag  { return 120 }

func (*News) encode(b []byte) ([]byte, [][]byte) { return append(b, "news"...), nil }
func (*Vow) encode(b []byte) ([]byte, [][]byte)  { return b, nil }

func (d *decoder) added(t tag) Message {
	switch t {
	case 250:
		d.Rest()
		return &News{}
	case 120:
		return &Vow{}
	}
	return nil
}
