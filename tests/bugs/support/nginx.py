"""A real nginx, from the PATH, in front of a node's API."""

import socket
import subprocess
import tomllib
from pathlib import Path

from operators import HOST, Node, need

SHIPPED = Path(__file__).resolve().parents[3] / "deploy/nginx.conf"
FRAME = """daemon off; master_process off; pid nginx.pid; error_log error.log; events {{}}
http {{ access_log off; {temporary} {server} }}"""
UPGRADE = 'proxy_http_version 1.1; proxy_set_header Upgrade $http_upgrade; proxy_set_header Connection "upgrade";'


def api_of(node: Node) -> dict[str, str]:
    return tomllib.loads(node.config.read_text())["api"]


def certify(folder: Path, name: str, *options: str) -> tuple[Path, Path]:
    """A certificate and its key, as `openssl req -x509` makes them."""
    certificate, key = folder / f"{name}.pem", folder / f"{name}.key"
    command = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", f"/CN={name}", *options]
    subprocess.run([*command, "-keyout", str(key), "-out", str(certificate)], capture_output=True, check=True)
    return certificate, key


def start(node: Node, port: int, server: str) -> int:
    folder = node.net.folder / f"nginx-{port}"
    folder.mkdir()
    temporary = "".join(f"{it}_temp_path {it};" for it in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (folder / "nginx.conf").write_text(FRAME.format(temporary=temporary, server=server))
    process = subprocess.Popen(["nginx", "-p", folder, "-c", "nginx.conf", "-e", "error.log"])
    node.net.cleanup.callback(process.wait)
    node.net.cleanup.callback(process.kill)
    need("nginx", lambda: socket.create_connection((HOST, port)).close() is None)
    return port


def bare(node: Node, more: str = "", prefix: str = "/") -> int:
    """With nginx's defaults, and a `proxy_pass` that decodes the path. Gives its port."""
    port, upstream = node.net.ports(), api_of(node)["listen"]
    location = f"location {prefix} {{ proxy_pass http://{upstream}/; {more} }}"
    return start(node, port, f"server {{ listen {HOST}:{port}; {location} }}")


def shipped(node: Node) -> tuple[int, Path]:
    """With deploy/nginx.conf. Gives its port, and its certificate."""
    port = node.net.ports()
    certificate, key = certify(node.net.folder, "proxy", "-addext", f"subjectAltName=IP:{HOST}")
    server = SHIPPED.read_text()
    for example, real in {
        "listen 443": f"listen {HOST}:{port}",
        "[::]:443": f"[::1]:{port}",
        "/etc/tallow/fullchain.pem": certificate,
        "/etc/tallow/key.pem": key,
        "127.0.0.1:7701": api_of(node)["listen"],
    }.items():
        server = server.replace(example, str(real))
    return start(node, port, server), certificate
