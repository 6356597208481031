//! A switch for benchmarks on one host, whose links have a rate and a round trip. Not every kernel has `netem`.
//!
//! It makes the TUN devices `link1`, `link2` and so on, prints `ready`, and from then on gives each IPv4 packet to the
//! device that the last byte of its destination names. The caller moves the devices into network namespaces.
//!
//! Only what a machine receives is capped here. The caller caps what it sends with a `tbf` on its device, which holds
//! senders back as a real card does.

mod link;

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::sync::Mutex;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Parser;

use link::Link;

const LARGEST_PACKET: usize = 1 << 16;

#[derive(Parser)]
struct Args {
    /// The round trip between any two devices
    #[arg(long)]
    round_trip_ms: f64,
    /// For each device, the megabytes a second that it can receive, or `inf`
    #[arg(required = true)]
    rates: Vec<f64>,
}

/// A packet, and when it arrives.
type Parcel = (Instant, Vec<u8>);

/// The way to one device. The link's own limit on its queue bounds the channel.
struct Port {
    link: Link,
    parcels: Sender<Parcel>,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let delay = Duration::try_from_secs_f64(args.round_trip_ms / 2e3)?;
    let open = |number| open_tun(&format!("link{number}")).context("cannot make a TUN device");
    let devices: Vec<File> = (1..=args.rates.len()).map(open).collect::<Result<_>>()?;
    let port = |rate: &f64| {
        let (parcels, arrivals) = channel();
        (Mutex::new(Port { link: Link::new(rate * 1e6, delay, Instant::now()), parcels }), arrivals)
    };
    let (ports, arrivals): (Vec<_>, Vec<_>) = args.rates.iter().map(port).unzip();
    std::thread::scope(|scope| {
        for (device, arrivals) in devices.iter().zip(arrivals) {
            scope.spawn(|| forward(device, &ports));
            scope.spawn(|| deliver(arrivals, device));
        }
        println!("ready");
    });
    Ok(())
}

/// Offers all that a device sends to the links of its destinations.
fn forward(mut device: &File, ports: &[Mutex<Port>]) {
    let mut buffer = vec![0; LARGEST_PACKET];
    while let Ok(length) = device.read(&mut buffer) {
        let packet = buffer[..length].to_vec();
        let Some(port) = destination(&packet).and_then(|index| ports.get(index)) else { continue };
        let mut port = port.lock().expect("no thread panics with it");
        if let Some(due) = port.link.offer(length, Instant::now()) {
            port.parcels.send((due, packet)).expect("deliveries never end");
        }
    }
}

/// The index of the device that an IPv4 packet is for.
fn destination(packet: &[u8]) -> Option<usize> {
    let header = packet.get(..20).filter(|header| header[0] >> 4 == 4)?;
    usize::from(header[19]).checked_sub(1)
}

fn deliver(arrivals: Receiver<Parcel>, mut device: &File) {
    for (due, packet) in arrivals {
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        // A device that is down loses its packets.
        let _ = device.write(&packet);
    }
}

fn open_tun(name: &str) -> io::Result<File> {
    let device = File::options().read(true).write(true).open("/dev/net/tun")?;
    let flags = (libc::IFF_TUN | libc::IFF_NO_PI) as libc::c_short;
    let mut request = libc::ifreq {
        ifr_name: [0; libc::IFNAMSIZ],
        ifr_ifru: libc::__c_anonymous_ifr_ifru { ifru_flags: flags },
    };
    for (place, byte) in request.ifr_name.iter_mut().zip(name.bytes()) {
        *place = byte as libc::c_char;
    }
    // SAFETY: `TUNSETIFF` reads and writes one `ifreq`, which outlives the call.
    if unsafe { libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &mut request) } < 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(device)
}
