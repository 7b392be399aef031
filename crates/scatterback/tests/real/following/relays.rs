//! Relays in front of a source's servers, which can hold up one chosen request.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Condvar, Mutex};

#[derive(Clone, Default)]
pub struct Relays(Arc<(Mutex<State>, Condvar)>);

#[derive(Default)]
struct State {
    /// The request is the first with the last of these, once the others have been seen in order.
    signs: Vec<&'static str>,
    is_holding: bool,
    connections: Vec<TcpStream>,
}

impl Relays {
    /// It runs until the test ends.
    pub fn add(&self, server: SocketAddr) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (addr, relays) = (listener.local_addr().unwrap(), self.clone());
        std::thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let Ok(far) = TcpStream::connect(server) else {
                    continue;
                };
                let ends = [&near, &far, &near].map(|it| it.try_clone().unwrap());
                let [back_to, back_from, kept] = ends;
                relays.0.0.lock().unwrap().connections.push(kept);
                let (there, back) = (relays.clone(), Relays::default());
                std::thread::spawn(move || there.carry(near, far));
                std::thread::spawn(move || back.carry(back_from, back_to));
            }
        });
        addr
    }

    pub fn hold_at(&self, signs: &[&'static str]) {
        self.0.0.lock().unwrap().signs = signs.to_vec();
    }

    pub fn is_holding(&self) -> bool {
        self.0.0.lock().unwrap().is_holding
    }

    pub fn let_go(&self) {
        self.0.0.lock().unwrap().is_holding = false;
        self.0.1.notify_all();
    }

    /// A request that is being held still reaches its server.
    pub fn cut(&self) {
        for it in self.0.0.lock().unwrap().connections.drain(..) {
            drop(it.shutdown(Shutdown::Both));
        }
    }

    fn carry(&self, mut from: TcpStream, mut to: TcpStream) {
        let mut buffer = [0; 16 << 10];
        drop(to.set_nodelay(true));
        while let Ok(length @ 1..) = from.read(&mut buffer) {
            let (bytes, mut state) = (&buffer[..length], self.0.0.lock().unwrap());
            let is_in = |sign: &&str| memchr::memmem::find(bytes, sign.as_bytes()).is_some();
            if state.signs.first().is_some_and(is_in) {
                state.signs.remove(0);
                state.is_holding = state.signs.is_empty();
                state = self.0.1.wait_while(state, |it| it.is_holding).unwrap();
            }
            drop(state);
            if to.write_all(bytes).is_err() {
                break;
            }
        }
        drop(to.shutdown(Shutdown::Write));
    }
}
