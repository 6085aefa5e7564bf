package mesh

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/internal/net/wire"
)

// Community peers pass on signed releases by a protocol of its own, [wire.Release]. It has no levels and never changes,
// so that a device which is too old for all else can still upgrade. The caller sends one query, and gets frames until the connection ends.

const (
	// A peer sends so many programs at once, at so many bytes a second in all, in frames of this size.
	maxHandouts  = 8
	handoutRate  = 4 << 20
	handoutFrame = 256 << 10
	// handoutPatience is how long a frame may take.
	handoutPatience = 30 * time.Second
)

// releaseQuery asks for the latest release that a key has signed, or with Sum for one of its programs.
type releaseQuery struct {
	Key string `cbor:"1,keyasint,omitempty"`
	Sum []byte `cbor:"2,keyasint,omitempty"`
	// From and Length, if that is set, pick a part of the program.
	From   int64 `cbor:"3,keyasint,omitempty"`
	Length int64 `cbor:"4,keyasint,omitempty"`
}

// Releases is what a community peer passes on.
type Releases interface {
	// Signed returns the latest release under a key, provided that all its programs are here.
	Signed(key string) string
	// Program opens one of those by its hash, at an offset.
	Program(sum []byte, from int64) (io.ReadCloser, error)
}

// handouts keeps programs from taking over the uplink.
type handouts struct {
	slots *semaphore.Weighted
	pace  *rate.Limiter
}

func newHandouts() handouts {
	return handouts{semaphore.NewWeighted(maxHandouts), rate.NewLimiter(handoutRate, handoutFrame)}
}

func (m *Mesh) serveRelease(ctx context.Context, c *wire.Conn) {
	var q releaseQuery
	_ = c.SetDeadline(time.Now().Add(handoutPatience)) // It fails only if the read does.
	if frame, err := c.ReadFrame(); err != nil || codec.UnmarshalGrowing(frame, &q) != nil || m.config.Releases == nil {
		return
	}
	if q.Sum == nil {
		_ = c.WriteFrame([]byte(m.config.Releases.Signed(q.Key))) // The connection ends either way.
		return
	}
	if !m.handouts.slots.TryAcquire(1) {
		return
	}
	defer m.handouts.slots.Release(1)
	program, err := m.config.Releases.Program(q.Sum, q.From)
	if err != nil {
		return
	}
	defer program.Close()
	part := io.LimitReader(program, cmp.Or(q.Length, math.MaxInt64))
	for buffer := make([]byte, handoutFrame); ; {
		n, _ := io.ReadFull(part, buffer) // The caller checks what it got.
		if n == 0 || m.handouts.pace.WaitN(ctx, n) != nil || c.SetDeadline(time.Now().Add(handoutPatience)) != nil || c.WriteFrame(buffer[:n]) != nil {
			return
		}
	}
}

// download reads the answer to a query.
type download struct {
	conn    *wire.Conn
	rest    []byte
	release func() bool
}

func (d *download) Read(b []byte) (n int, err error) {
	if len(d.rest) == 0 {
		if err = d.conn.SetDeadline(time.Now().Add(handoutPatience)); err == nil {
			d.rest, err = d.conn.ReadFrame()
		}
		if err == nil && len(d.rest) == 0 {
			err = io.EOF
		}
	}
	n = copy(b, d.rest)
	d.rest = d.rest[n:]
	return n, err
}

func (d *download) Close() error {
	d.release()
	return d.conn.Close()
}

func (m *Mesh) queryRelease(ctx context.Context, peer Seed, q releaseQuery) (io.ReadCloser, error) {
	dialling, cancel := context.WithTimeout(ctx, m.attempt())
	defer cancel()
	c, err := m.config.Endpoint.DialForRelease(dialling, m.route(peer), peer.Key)
	if err != nil {
		return nil, err
	}
	d := &download{conn: c, release: context.AfterFunc(ctx, func() { c.Close() })}
	if err := c.WriteFrame(codec.Marshal(q)); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// ReleaseOffer is a community peer's answer about releases. Nothing in it is verified.
type ReleaseOffer struct {
	From   Seed
	Signed string
}

// AskForRelease asks so many community peers, drawn at random and under a throwaway key, for the latest release that a key has signed.
// It returns the answers of all that gave one, also empty ones, each of at most so many bytes.
func (m *Mesh) AskForRelease(ctx context.Context, key string, peers int, most int64) (offers []ReleaseOffer) {
	all := slices.DeleteFunc(m.Directory(), func(e Entry) bool { return e.Down || e.Expelled || e.Key == m.config.Device.ID() })
	for _, seed := range m.seeds.all() { // A device that is too old may never have had the directory.
		if seed.Key != (identity.DeviceID{}) && !slices.ContainsFunc(all, func(e Entry) bool { return e.Key == seed.Key }) {
			all = append(all, Entry{Key: seed.Key, Address: seed.Address})
		}
	}
	rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	ctx, cancel := context.WithTimeout(ctx, 2*m.attempt())
	defer cancel()
	for _, offer := range survey(all[:min(len(all), peers)], func(peer Seed) (ReleaseOffer, error) {
		answer, err := m.queryRelease(ctx, peer, releaseQuery{Key: key})
		if err != nil {
			return ReleaseOffer{}, err
		}
		defer answer.Close()
		signed, err := io.ReadAll(io.LimitReader(answer, most))
		return ReleaseOffer{peer, string(signed)}, err
	}) {
		offers = append(offers, offer)
	}
	return offers
}

// FetchProgram opens a program of a release on a peer that has offered it: a part, or with no length all. A peer that is busy sends nothing.
func (m *Mesh) FetchProgram(ctx context.Context, peer Seed, sum []byte, from, length int64) (io.ReadCloser, error) {
	return m.queryRelease(ctx, peer, releaseQuery{Sum: sum, From: from, Length: length})
}
