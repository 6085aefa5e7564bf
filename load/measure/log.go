// Package measure turns what the workers of one machine observed into series
// of latencies that are small enough to ship and that merge across machines.
package measure

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"harborline/load/plan"
)

// Kind is the kind of an observation.
type Kind uint8

// The kinds of observation.
const (
	// WriteSaved and WriteFailed end the write ID at its author.
	WriteSaved Kind = iota + 1
	WriteFailed
	// ChangeDone and ChangeFailed end the change ID at its signer.
	ChangeDone
	ChangeFailed
	// Delivery is the chunks that the write ID added becoming readable on a device, as the version Item.
	Delivery
	// Granted notes a device's byte counts at the moment of a grant to its person.
	Granted
	// CutSeen is the revocation of the cascade ID coming into force on a peer.
	CutSeen
	// Stopped is a device having closed, as it was due to at the millisecond ID.
	Stopped
	// Carried is the bytes that a peer Sent and Received in the time Lag from At.
	Carried
	// Sent is the version Item beginning to leave for the peer Other: pushed, or if ID is Asked in answer to a request or a comparison.
	Sent
	// Arrived is a version that was new to the peer having come from Other.
	Arrived
	// Stored is a version being stored with its blobs, which waits for its parents. Other is the first of those.
	Stored
	// Named gives the peer's own Tag as Other.
	Named
	// WriteExcused follows a WriteFailed that the workload itself brought about.
	WriteExcused
	// PartStored is the Item being stored with its ID blobs, if it is a part or a first version that follows one. Other is the part before it.
	PartStored
	// SuspensionSeen is the suspension ID coming into force on a community peer, in the space Item.
	SuspensionSeen
)

// Asked is the ID of a Sent observation that was not a push of a live write.
const Asked = 1

// Tag is the start of an item's or a device's ID.
type Tag uint32

// TagOf returns an ID's tag.
func TagOf[ID ~[32]byte](id ID) Tag { return Tag(binary.BigEndian.Uint32(id[:])) }

// Observation is one thing that a worker saw.
type Observation struct {
	Kind Kind
	Peer plan.PeerID
	ID   int32
	// At counts from the start of the load; it is plan.SetUp before the start is known.
	At time.Duration
	// Lag is how late the tool began an operation.
	Lag time.Duration
	// Received counts the bytes that the device has read from the network since
	// it started, and Allowed the bytes that the target allows for what it gained.
	Received, Allowed int64
	Sent              int64
	Item, Other       Tag
}

const (
	logPattern = "observed-*.bin"
	rowSize    = 57
)

// Log appends observations to a file of its own. It is safe for concurrent use.
type Log struct {
	mu     sync.Mutex
	file   *os.File
	buffer *bufio.Writer
}

// NewLog starts a log in dir. Unless it is buffered, what was added survives SIGKILL.
func NewLog(dir string, buffered bool) (*Log, error) {
	file, err := os.CreateTemp(dir, logPattern)
	if err != nil {
		return nil, fmt.Errorf("start the log of observations: %w", err)
	}
	size := 1
	if buffered {
		size = 64 << 10
	}
	return &Log{file: file, buffer: bufio.NewWriterSize(file, size)}, nil
}

// Add appends an observation. Close reports a failure.
func (l *Log) Add(o Observation) {
	l.mu.Lock()
	defer l.mu.Unlock()
	le := binary.LittleEndian
	row := append(l.buffer.AvailableBuffer(), byte(o.Kind))
	row = le.AppendUint32(le.AppendUint32(row, uint32(o.Peer)), uint32(o.ID))
	for _, v := range [...]int64{int64(o.At), int64(o.Lag), o.Received, o.Allowed, o.Sent} {
		row = le.AppendUint64(row, uint64(v))
	}
	row = le.AppendUint32(le.AppendUint32(row, uint32(o.Item)), uint32(o.Other))
	_, _ = l.buffer.Write(row) // the writer keeps its first error
}

// Close writes what is buffered.
func (l *Log) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return errors.Join(l.buffer.Flush(), l.file.Close())
}

// ReadLogs calls visit for each observation in dir. A row that a crash cut short is left out.
func ReadLogs(dir string, visit func(Observation)) error {
	paths, err := filepath.Glob(filepath.Join(dir, logPattern))
	if err != nil {
		return err
	}
	for _, path := range paths {
		if err := readLog(path, visit); err != nil {
			return fmt.Errorf("read observations: %w", err)
		}
	}
	return nil
}

func readLog(path string, visit func(Observation)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	reader, le := bufio.NewReaderSize(file, 1<<20), binary.LittleEndian
	row := make([]byte, rowSize)
	for {
		if _, err := io.ReadFull(reader, row); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return err
		}
		visit(Observation{
			Kind: Kind(row[0]), Peer: plan.PeerID(le.Uint32(row[1:])), ID: int32(le.Uint32(row[5:])),
			At: time.Duration(le.Uint64(row[9:])), Lag: time.Duration(le.Uint64(row[17:])),
			Received: int64(le.Uint64(row[25:])), Allowed: int64(le.Uint64(row[33:])), Sent: int64(le.Uint64(row[41:])),
			Item: Tag(le.Uint32(row[49:])), Other: Tag(le.Uint32(row[53:])),
		})
	}
}
