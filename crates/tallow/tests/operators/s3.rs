//! A real S3 server on loopback: SeaweedFS, whose program `TALLOW_WEED` names.

use std::net::TcpStream;
use std::{env, fs};

use serde_json::json;

use crate::world::{World, eventually, four_free_ports};

const ID: &str = "an-access-key";
const SECRET: &str = "what-only-the-store-and-the-node-know";

/// Sets the variables that `tallow backup set` reads, and returns the command that runs the server.
pub fn start(world: &mut World) -> String {
    let weed = env::var("TALLOW_WEED").expect("TALLOW_WEED names SeaweedFS's program");
    let identity = json!({"name": "tallow", "credentials": [{"accessKey": ID, "secretKey": SECRET}], "actions": ["Admin"]});
    fs::create_dir(world.path("s3")).unwrap();
    fs::write(world.path("s3/s3.json"), json!({"identities": [identity]}).to_string()).unwrap();
    let mut line = format!(
        "{weed} server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none \
         -master.volumeSizeLimitMB=256 -volume.max=32 -s3 -s3.config=s3.json -s3.port.iceberg=0 \
         -filer.localSocket=filer.sock -s3.localSocket=s3.sock"
    );
    let (first, second) = (four_free_ports(), four_free_ports());
    for (part, port) in [("s3", first), ("master", first + 2), ("volume", second), ("filer", second + 2)] {
        line += &format!(" -{part}.port={port} -{part}.port.grpc={}", port + 1);
    }
    world.start("s3", &line);
    eventually("the store listens", || TcpStream::connect(("127.0.0.1", first)).is_ok());
    let endpoint = format!("http://127.0.0.1:{first}");
    let make = format!(
        "curl --fail -X PUT --aws-sigv4 aws:amz:us-east-1:s3 --user {ID}:{SECRET} {endpoint}/backups"
    );
    eventually("the bucket is made", || world.attempt("s3", &make).is_some());
    // It takes one object at once, and the next only 15 s after its start.
    for name in ["first", "second"] {
        let put = format!("{make}/{name} -H x-amz-content-sha256:UNSIGNED-PAYLOAD -T s3.json");
        eventually("the store takes an object", || world.attempt("s3", &put).is_some());
    }
    world.set_variable("STORE", "s3://backups/tallow");
    world.set_variable("AWS_ENDPOINT_URL", &endpoint);
    world.set_variable("AWS_ACCESS_KEY_ID", ID);
    world.set_variable("AWS_SECRET_ACCESS_KEY", SECRET);
    line
}
