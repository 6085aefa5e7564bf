package home

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"harborline/internal/base/atrest"
	"harborline/internal/base/osfile"
)

// unsealingFile is there while a passphrase is being removed. It is sealed, and has the hash of each only copy that may be plain by now.
// A file that does not open under the key is plain only if it is listed: damage to its start would look the same.
const unsealingFile = "unsealing"

// plainSums are those hashes, one a line.
type plainSums string

// readPlainSums reports false if there is no list to go by, as when an earlier release began the removal.
func (h *Home) readPlainSums(key *atrest.Key) (_ plainSums, known bool, _ error) {
	text, err := key.ReadFile(h.Path(unsealingFile))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, atrest.ErrNotSealed) {
		return "", false, nil
	}
	return plainSums(text), err == nil, err
}

// has also passes what a crash left of a write.
func (sums plainSums) has(path string) (bool, error) {
	sum, err := sumOf(nil, path)
	return err == nil && strings.Contains(string(sums), sum) || strings.HasPrefix(filepath.Base(path), "."), err
}

// listPlainSums stores some hashes with those of the only copies that are sealed. It comes before any of them is made plain.
func (h *Home) listPlainSums(key *atrest.Key, sums plainSums) error {
	all := []string{string(sums)}
	if err := h.walk(".", func(path string, p place) error {
		if p.form != whole || p.worth != onlyCopy {
			return nil
		}
		sum, err := sumOf(key, path)
		if all = append(all, sum); errors.Is(err, atrest.ErrNotSealed) || errors.Is(err, fs.ErrNotExist) { // It is listed already, or a running peer has removed it.
			return nil
		}
		return err
	}); err != nil {
		return err
	}
	return key.Replace(h.Path(unsealingFile), strings.NewReader(strings.Join(all, "")), osfile.Durable)
}

func (h *Home) dropPlainSums() error {
	if err := os.Remove(h.Path(unsealingFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// sumOf returns a line of [plainSums].
func sumOf(key *atrest.Key, path string) (string, error) {
	file, err := key.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return hex.EncodeToString(hash.Sum(nil)) + "\n", err
}
