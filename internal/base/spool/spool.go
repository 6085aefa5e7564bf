// Package spool keeps a stream in a temporary file, under a key that is only in memory, so that it can be read once more.
package spool

import (
	"errors"
	"io"
	"os"

	"filippo.io/age"
)

// Spool is written, and then read once.
type Spool struct {
	file   *os.File
	key    *age.HybridIdentity
	sealer io.WriteCloser
}

// New makes one in dir, or with "" among the system's temporary files.
func New(dir string) (*Spool, error) {
	key, err := age.GenerateHybridIdentity()
	if err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(dir, ".spool.*")
	if err != nil {
		return nil, err
	}
	_ = os.Remove(file.Name()) // so that a crash leaves nothing; Windows allows it only in Close
	s := &Spool{file: file, key: key}
	if s.sealer, err = age.Encrypt(file, key.Recipient()); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *Spool) Write(p []byte) (int, error) { return s.sealer.Write(p) }

// Replay ends the writing, and returns all that was written.
func (s *Spool) Replay() (io.Reader, error) {
	if err := s.sealer.Close(); err != nil {
		return nil, err
	} else if _, err := s.file.Seek(0, io.SeekStart); err != nil {
		return nil, err
	}
	return age.Decrypt(s.file, s.key)
}

// Close deletes the file.
func (s *Spool) Close() error {
	err := s.file.Close()
	_ = os.Remove(s.file.Name()) // it has usually gone already
	return err
}
