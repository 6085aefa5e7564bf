//go:build linux

package main

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"io"
	"time"

	"github.com/quic-go/quic-go"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// serve takes writes over TCP and over QUIC, on the same port.
func serve(ctx context.Context, address string) error {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, public, private)
	if err != nil {
		return err
	}
	config := tlsConfig()
	config.Certificates = []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}}
	overTCP, err := tls.Listen("tcp4", address, config)
	if err != nil {
		return err
	}
	overQUIC, err := quic.ListenAddr(address, config, quicConfig())
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.Go(func() error {
		for {
			conn, err := overTCP.Accept()
			if err != nil {
				return err
			}
			go receive(conn)
		}
	})
	group.Go(func() error {
		for {
			conn, err := overQUIC.Accept(ctx)
			if err != nil {
				return err
			}
			go func() {
				if stream, err := conn.AcceptStream(ctx); err == nil {
					receive(stream)
				}
			}()
		}
	})
	return group.Wait()
}

// receive reads writes, each a length and that many bytes. The receipt is this process's CPU time so far.
func receive(conn io.ReadWriteCloser) {
	defer conn.Close()
	for {
		var length uint32
		if binary.Read(conn, binary.BigEndian, &length) != nil {
			return
		}
		if _, err := io.CopyN(io.Discard, conn, int64(length)); err != nil {
			return
		}
		if binary.Write(conn, binary.BigEndian, cpuTime()) != nil {
			return
		}
	}
}

// send makes one write, waits for its receipt, and returns the receiver's CPU time.
func send(conn io.ReadWriter, size int) (receiverCPU time.Duration, err error) {
	write := make([]byte, 4+size)
	binary.BigEndian.PutUint32(write, uint32(size))
	if _, err := conn.Write(write); err != nil {
		return 0, err
	}
	err = binary.Read(conn, binary.BigEndian, &receiverCPU)
	return receiverCPU, err
}

func cpuTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // fails only for a wrong argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
