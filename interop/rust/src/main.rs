//! An MLS client for the interoperability tests. It reads one JSON request a
//! line from standard input and writes one JSON response a line. The fields and
//! operations are documented in `../peer_test.go`.

mod mls_rs_peer;
mod openmls_peer;
mod protocol;

use std::time::Instant;

use anyhow::{Result, bail};
use protocol::{Request, Response};

fn main() -> Result<()> {
    match std::env::args().nth(1).as_deref() {
        Some("openmls") => {
            let mut peer = openmls_peer::Peer::default();
            serve_requests(|request| peer.handle_request(request))
        }
        Some("mls-rs") => {
            let mut peer = mls_rs_peer::Peer::new(mls_rs_peer::build_client);
            serve_requests(|request| peer.handle_request(request))
        }
        _ => bail!("usage: korvel-interop-peer openmls|mls-rs"),
    }
}

fn serve_requests(mut handle_request: impl FnMut(&Request) -> Result<Response>) -> Result<()> {
    for line in std::io::stdin().lines() {
        let request = serde_json::from_str(&line?)?;
        let start = Instant::now();
        let mut response = handle_request(&request)
            .unwrap_or_else(|error| Response { error: format!("{error:#}"), ..Default::default() });
        response.elapsed = start.elapsed().as_nanos() as u64;
        println!("{}", serde_json::to_string(&response)?);
    }
    Ok(())
}
