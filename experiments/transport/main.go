//go:build linux

// Transport compares TLS over TCP, with the socket settings that a program may choose, against QUIC.
// Run it between two machines, so that the kernel's TCP meets a real round trip and real packets.
//
//	transport serve :7000
//	transport idle|move|bulk HOST:7000
//
// Every time runs from the start of a write until its receipt is back, so one round trip is the least.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"time"
)

func main() {
	var t trial
	flag.IntVar(&t.size, "size", 44_000, "bytes in a write")
	flag.IntVar(&t.connections, "connections", 20, "connections of each kind")
	flag.IntVar(&t.writes, "writes", 10, "writes on each connection, after the first")
	flag.DurationVar(&t.idle, "idle", 3*time.Second, "mean pause before a write")
	flag.Parse()
	t.address = flag.Arg(1)
	run := map[string]func(context.Context) error{
		"serve": func(ctx context.Context) error { return serve(ctx, t.address) },
		"idle":  t.afterIdling,
		"move":  t.afterMoving,
		"bulk":  t.inBulk,
	}[flag.Arg(0)]
	if run == nil || flag.NArg() != 2 {
		log.Fatal("usage: transport [flags] serve|idle|move|bulk ADDRESS")
	}
	if err := run(context.Background()); err != nil {
		log.Fatal(fmt.Errorf("%s: %w", flag.Arg(0), err))
	}
}
