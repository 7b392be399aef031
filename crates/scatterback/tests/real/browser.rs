//! A headless Chromium, driven by its DevTools protocol over a pipe.

use crate::harness::eventually;
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;
use tempfile::TempDir;

/// Chromium starts slowly on two busy cores.
const TIMEOUT: Duration = Duration::from_secs(120);

const FLAGS: &str = "--headless --remote-debugging-pipe --window-size=1400,1200 --disable-gpu \
    --disable-quic --no-first-run --no-proxy-server --disable-dev-shm-usage --disable-sync \
    --disable-background-networking --disable-component-update";

pub struct Browser {
    process: Child,
    messages: Receiver<Value>,
    session: Value,
    calls: u64,
    /// Exceptions that the page did not catch, and breaches of its security policy.
    pub errors: Vec<String>,
    /// Every URL that the page has asked for.
    pub requests: Vec<String>,
    _profile: TempDir,
}

impl Browser {
    /// The variable CHROMIUM may name another program than the one on PATH.
    pub fn start(more_flags: &[&str]) -> Browser {
        let profile = TempDir::new().unwrap();
        let mut process = Command::new("sh")
            // It reads commands from descriptor 3, and answers on 4.
            .args([
                "-c",
                r#"exec "${CHROMIUM:-chromium}" "$@" 3<&0 4>&1 >&2"#,
                "sh",
            ])
            .args(FLAGS.split_whitespace().chain(more_flags.iter().copied()))
            .args(
                rustix::process::geteuid()
                    .is_root()
                    .then_some("--no-sandbox"),
            )
            .arg(format!("--user-data-dir={}", profile.path().display()))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::null())
            .spawn()
            .unwrap();
        let (sender, messages) = channel();
        let output = BufReader::new(process.stdout.take().unwrap()).split(0);
        let mut parsed = output.map_while(|bytes| serde_json::from_slice(&bytes.ok()?).ok());
        std::thread::spawn(move || parsed.try_for_each(|message| sender.send(message)));
        let mut browser = Browser {
            process,
            messages,
            session: Value::Null,
            calls: 0,
            errors: Vec::new(),
            requests: Vec::new(),
            _profile: profile,
        };
        let tab = browser.call("Target.createTarget", json!({ "url": "about:blank" }));
        let tab = json!({ "targetId": tab["targetId"], "flatten": true });
        browser.session = browser.call("Target.attachToTarget", tab)["sessionId"].take();
        for domain in ["Runtime", "Log", "Network"] {
            browser.call(&format!("{domain}.enable"), json!({}));
        }
        browser
    }

    pub fn open(&mut self, url: &str) {
        let loaded = self.call("Page.navigate", json!({ "url": url }));
        assert!(loaded["errorText"].is_null(), "{url}: {loaded}");
    }

    /// Waits until an element that matches the selector shows this text.
    #[track_caller]
    pub fn await_text(&mut self, selector: &str, text: &str) -> String {
        eventually(&format!("{selector} shows {text:?}"), || {
            let texts = self.texts(selector);
            let found = texts.iter().find(|it| it.contains(text)).cloned();
            found.ok_or_else(|| (self.texts("body"), self.errors.clone()))
        })
    }

    pub fn texts(&mut self, selector: &str) -> Vec<String> {
        let script = format!(
            "[...document.querySelectorAll({selector:?})].filter(it => it.checkVisibility())\
             .map(it => it.textContent)"
        );
        serde_json::from_value(self.evaluate(&script)).unwrap_or_default()
    }

    /// Moves the mouse to the middle of an element, and clicks there.
    pub fn click(&mut self, selector: &str) {
        // The page may move the element between the look and the click.
        eventually(&format!("{selector} is clicked"), || {
            let point = self.evaluate(&format!(
                "{{ const it = document.querySelector({selector:?}), box = it.getBoundingClientRect();
                   window.wasHit = false; it.onclick = () => {{ window.wasHit = true }};
                   [box.x + box.width / 2, box.y + box.height / 2] }}"
            ));
            for kind in ["mouseMoved", "mousePressed", "mouseReleased"] {
                let event = json!({
                    "type": kind, "x": point[0], "y": point[1], "button": "left", "clickCount": 1
                });
                self.call("Input.dispatchMouseEvent", event);
            }
            (self.evaluate("window.wasHit") == true)
                .then_some(())
                .ok_or(point)
        });
    }

    pub fn type_text(&mut self, text: &str) {
        self.call("Input.insertText", json!({ "text": text }));
    }

    fn evaluate(&mut self, script: &str) -> Value {
        let request = json!({ "expression": script, "returnByValue": true });
        self.call("Runtime.evaluate", request)["result"]["value"].take()
    }

    /// Returns null if the call failed, as it may while one page gives way to another.
    fn call(&mut self, method: &str, params: Value) -> Value {
        self.calls += 1;
        let mut request = json!({ "id": self.calls, "method": method, "params": params });
        if !self.session.is_null() {
            request["sessionId"] = self.session.clone();
        }
        let input = self.process.stdin.as_mut().unwrap();
        let _seen_below = input.write_all(format!("{request}\0").as_bytes());
        loop {
            let message = self.messages.recv_timeout(TIMEOUT);
            let mut message = message.expect("Chromium answers: scripts/install installs it");
            let params = &message["params"];
            match message["method"].as_str() {
                None if message["id"] == self.calls => return message["result"].take(),
                Some("Runtime.exceptionThrown") => self.errors.push(params.to_string()),
                Some("Log.entryAdded") if params["entry"]["source"] == "security" => {
                    self.errors.push(params.to_string());
                }
                Some("Network.requestWillBeSent") => {
                    self.requests
                        .extend(params["request"]["url"].as_str().map(String::from));
                }
                _ => {}
            }
        }
    }
}

impl Drop for Browser {
    /// Chromium ends, with all its helpers, when its pipe is closed.
    fn drop(&mut self) {
        drop(self.process.stdin.take());
        while self.messages.recv_timeout(Duration::from_secs(10)).is_ok() {}
        drop((self.process.kill(), self.process.wait()));
    }
}
