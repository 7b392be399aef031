//! A relay that holds some requests back.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::spawn;

/// A way to this server. A request with these bytes gives out a sender, and waits until that is dropped.
pub fn delaying(server: SocketAddr, mark: &'static [u8]) -> (SocketAddr, Receiver<Sender<()>>) {
    let listener = TcpListener::bind((server.ip(), 0)).unwrap();
    let (addr, (tell, delays)) = (listener.local_addr().unwrap(), channel());
    spawn(move || {
        for mut near in listener.incoming().map_while(Result::ok) {
            let (mut far, tell) = (TcpStream::connect(server).unwrap(), tell.clone());
            let [mut from, mut to] = [&far, &near].map(|it| it.try_clone().unwrap());
            spawn(move || io::copy(&mut from, &mut to));
            spawn(move || {
                let mut bytes = vec![0; 1 << 20];
                while let count @ 1.. = near.read(&mut bytes)? {
                    if bytes[..count].windows(mark.len()).any(|it| it == mark) {
                        let (delay, end) = channel();
                        tell.send(delay).ok();
                        end.recv().ok();
                    }
                    far.write_all(&bytes[..count])?;
                }
                io::Result::Ok(())
            });
        }
    });
    (addr, delays)
}
