package charttest

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os/exec"
	"strings"
	"time"

	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/sys/unix"
	core "k8s.io/api/core/v1"
)

// The bridge's address is also that of the name server and of every Service. Nothing leads out of the test's namespaces.
const bridge, services = "10.77.0.254", namespace + ".svc.cluster.local"

func (k *kube) ip(format string, values ...any) {
	cmd := exec.Command("ip", "-batch", "-")
	cmd.Stdin = strings.NewReader(fmt.Sprintf(format, values...))
	if out, err := cmd.CombinedOutput(); err != nil {
		k.Fatalf("ip: %v: %s", err, out)
	}
}

func (k *kube) startNetwork() {
	check(k.T, unix.Mount("run", "/run", "tmpfs", 0, "")) // for the names of namespaces
	k.ip("link set lo up\nlink add br0 address 02:00:00:00:00:fe type bridge\naddr add %s/24 dev br0\nlink set br0 up\n", bridge)
	go k.serveNames(must(net.ListenPacket("udp", bridge+":53")))
	for _, s := range all[*core.Service](k.objects) {
		if s.Spec.ClusterIP == core.ClusterIPNone {
			continue
		}
		k.publish(s.Name+"."+services, bridge)
		for _, port := range s.Spec.Ports {
			go k.balance(must(net.Listen("tcp", fmt.Sprint(bridge, ":", port.Port))), port)
		}
	}
}

// connect makes a network namespace with an address, and returns its file.
func (k *kube) connect(address string) (file string, disconnect func()) {
	name := fmt.Sprintf("v%08x", rand.Uint32())
	k.ip("netns add %[1]s\nlink add %[1]s type veth peer name eth0 address 02:00:00:00:00:%02[2]x netns %[1]s\nlink set %[1]s master br0 up\n"+
		"netns exec %[1]s ip link set lo up\n", name, netip.MustParseAddr(address).As4()[3])
	k.ip("netns exec %s ip addr add %s/24 dev eth0\n", name, address)
	k.ip("netns exec %s ip link set eth0 up\n", name)
	return "/run/netns/" + name, func() { k.ip("link del %[1]s\nnetns del %[1]s\n", name) }
}

func (k *kube) publish(name, address string) { k.names.Store(name+".", netip.MustParseAddr(address)) }

func (k *kube) serveNames(conn net.PacketConn) {
	for packet := make([]byte, 1500); ; {
		n, from, err := conn.ReadFrom(packet)
		var m dnsmessage.Message
		if err != nil || m.Unpack(packet[:n]) != nil || len(m.Questions) != 1 {
			continue
		}
		q := m.Questions[0]
		m.Response, m.Authoritative, m.RecursionAvailable, m.Additionals = true, true, true, nil
		if address, known := k.names.Load(q.Name.String()); !known {
			m.RCode = dnsmessage.RCodeNameError
		} else if q.Type == dnsmessage.TypeA {
			m.Answers = []dnsmessage.Resource{{
				Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}, Body: &dnsmessage.AResource{A: address.(netip.Addr).As4()},
			}}
		}
		conn.WriteTo(must(m.Pack()), from)
	}
}

// balance gives each connection to a pod that is ready. As with kube-proxy, it then stays there.
func (k *kube) balance(l net.Listener, port core.ServicePort) {
	for {
		client := must(l.Accept())
		go func() {
			defer client.Close()
			ready := k.readyPods()
			if len(ready) == 0 {
				return
			}
			server, err := net.DialTimeout("tcp", ready[rand.N(len(ready))].at(port.TargetPort), 5*time.Second)
			if err != nil {
				return
			}
			go func() { io.Copy(server, client); server.Close() }()
			io.Copy(client, server)
		}()
	}
}
