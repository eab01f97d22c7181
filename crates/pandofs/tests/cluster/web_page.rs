//! The monitor's page on a phone, with a state that the test supplies.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::path::Path;
use std::{fs, thread};

use pandofs_monitor::ClusterReport;
use pandofs_monitor::testing::{create_sites, isolate_sites};
use serde_json::{Value, json};

use crate::monitoring::{is_installed, render_page};

/// A browser window cannot be this narrow. The script reports what it measures in the frame.
const PHONE_PAGE: &str = r#"<iframe src="/index.html" width="390" height="800"></iframe><pre></pre><script>
setTimeout(() => {
  const page = frames[0].document;
  const isClipped = (element) => element.getBoundingClientRect().right > page.documentElement.clientWidth;
  document.querySelector("pre").textContent = JSON.stringify({
    title: page.title,
    clipped_count: [...page.querySelectorAll("td, td *, .problem *")].filter(isClipped).length,
    path_width: page.querySelector('#conflicts td:has(code)').getBoundingClientRect().width,
    fileset_size: page.querySelector('#filesets .badge').textContent,
    conflict_heading: page.querySelector('#conflict-count').textContent,
  });
}, 4000);
</script>"#;

fn create_state() -> String {
    let mut sites = create_sites(5, 3);
    isolate_sites(&mut sites, &["hsinchu", "sydney"]);
    let path = |index| format!("projects/falcon/rtl/core/execute/alu_{index}.sv.conflict-munich-3k9x0a1b2c3d");
    let recent =
        (0..20).map(|index| json!({"kind": "concurrent_write", "path": path(index), "site": "munich", "time": index}));
    let conflicts = json!({"austin": {"counts": {"concurrent_write": 25}, "recent": Vec::from_iter(recent)}});
    let fileset = json!({
        "path": "/projects/falcon/verification/regressions/nightly", "bytes": 1u64 << 40, "quota_bytes": 1u64 << 40,
        "file_count": 1200, "quota_files": null, "writer": "none", "handover_to": "bengaluru",
        "users": [{"uid": 1001, "bytes": 1u64 << 39, "quota_bytes": 1u64 << 39}],
    });
    let report = ClusterReport::new(0.0, sites, Vec::new(), Vec::new());
    json!({"report": report, "history": [], "conflicts": conflicts, "filesets": {"austin": [fileset]}}).to_string()
}

/// Serves the state once, and then fails like a monitor that has stopped. Returns after a request for `/stop`.
fn serve_page(listener: &TcpListener) {
    let (assets, mut state) = (Path::new(env!("CARGO_MANIFEST_DIR")).join("../monitor/web"), Some(create_state()));
    for mut stream in listener.incoming().map(Result::unwrap) {
        let head =
            Vec::from_iter(BufReader::new(&stream).lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
        let Some(path) = head.first().and_then(|line| line.split(' ').nth(1)) else { continue };
        let body = match path {
            "/stop" => return,
            "/" => Some(PHONE_PAGE.into()),
            "/state.json" => state.take(),
            _ => fs::read_to_string(assets.join(&path[1..])).ok(),
        };
        let subtype = [(".js", "javascript"), (".css", "css")].into_iter().find(|(suffix, _)| path.ends_with(suffix));
        let (status, subtype) =
            (if body.is_some() { 200 } else { 503 }, subtype.map_or("html", |(_, subtype)| subtype));
        let _ =
            write!(stream, "HTTP/1.0 {status} -\r\nContent-Type: text/{subtype}\r\n\r\n{}", body.unwrap_or_default());
    }
}

#[test]
fn the_page_fits_a_phone_and_says_when_it_is_incomplete_or_stale() {
    if !is_installed("chromium", "the web page") {
        return;
    }
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let server = thread::spawn(move || serve_page(&listener));
    let page = render_page(&address.to_string(), 5000);
    std::net::TcpStream::connect(address).unwrap().write_all(b"GET /stop HTTP/1.0\r\n\r\n").unwrap();
    server.join().unwrap();

    let text = page.split_once("<pre>").and_then(|(_, rest)| rest.split_once("</pre>")).unwrap().0;
    let measured: Value = serde_json::from_str(text).unwrap_or_else(|error| panic!("{error}: {page}"));
    assert_eq!(measured["title"], "PandoFS: no update");
    assert_eq!(measured["clipped_count"], 0);
    assert!(measured["path_width"].as_f64().unwrap() > 280.0, "{measured}");
    assert!(measured["fileset_size"].as_str().unwrap().contains("TiB of 1"), "{measured}");
    assert!(measured["conflict_heading"].as_str().unwrap().starts_with("the newest 20 of 25 unresolved"), "{measured}");
}
