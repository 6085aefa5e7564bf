//go:build linux

// Testbed runs one command on several pretend machines, so that the kernel's own TCP can be
// measured on one real one. Each is a network namespace whose only way out is a link of this
// program's, with 1,500-byte packets, a delay, a rate and a queue that drops when it is full.
//
//	testbed --machines 3x100/100,30x10/50 -- sh -c 'program --index $INDEX --machines $MACHINES'
//
// It needs root, and the ip command.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

var mtu = flag.Int("mtu", 1500, "the size of a packet; larger ones let few cores carry a fast link")

func main() {
	groups := flag.String("machines", "2x100/100", "groups of COUNTxUP/DOWN, in Mbit/s; 0 is no limit")
	roundTrip := flag.Duration("rtt", 40*time.Millisecond, "the round trip")
	queue := flag.Duration("queue", 100*time.Millisecond, "how much each link's queue holds")
	loss := flag.Float64("loss", 0, "the percentage of packets that a limited uplink loses")
	burst := flag.Duration("burst", 0, "how far a link that has been idle may run ahead of its rate")
	flag.Parse()
	net, err := newNetwork(*groups, *roundTrip/2, *queue, *burst, *loss/100)
	if err != nil || flag.NArg() == 0 {
		log.Fatal("usage: testbed --machines COUNTxUP/DOWN,... -- COMMAND...; ", err)
	}
	var addresses []string
	for _, m := range net.machines {
		addresses = append(addresses, m.address.String())
	}
	var group errgroup.Group
	for i, m := range net.machines {
		group.Go(func() error {
			runtime.LockOSThread() // The thread ends with the goroutine, and its namespace with it.
			tun, err := enter(m.address)
			if err != nil {
				return err
			}
			net.attach(m, tun)
			cmd := exec.Command(flag.Arg(0), flag.Args()[1:]...)
			cmd.Env = append(os.Environ(), fmt.Sprint("INDEX=", i), "MACHINES="+strings.Join(addresses, ","))
			cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = os.Stdout, os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
			return cmd.Run()
		})
	}
	err = group.Wait()
	log.Printf("full queues dropped %d packets", net.dropped.Load())
	if err != nil {
		log.Fatal(err)
	}
}

// enter moves this thread to a new namespace, and returns the far end of its only interface.
func enter(address netip.Addr) (*os.File, error) {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return nil, fmt.Errorf("make a network namespace: %w", err)
	}
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request, err := unix.NewIfreq("link0")
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return nil, fmt.Errorf("make an interface: %w", err)
	}
	ip := exec.Command("ip", "-batch", "-")
	ip.Stdin = strings.NewReader(fmt.Sprintf("link set lo up\naddress add %v/16 dev link0\nlink set link0 txqueuelen 10000 mtu %d up\n", address, *mtu))
	if output, err := ip.CombinedOutput(); err != nil {
		return nil, errors.Join(err, errors.New(string(output)))
	}
	return os.NewFile(uintptr(fd), "link0"), nil
}
