//! The monitor: it polls the cluster, and serves the latest results over HTTP.
//!
//! A request never causes a query, so the load on the cluster does not depend on the number of readers.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::{HeaderName, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use futures_util::future::join_all;
use pandofs_transport::ShardRouter;
use serde::Serialize;
use tokio::net::TcpListener;
use tokio::sync::watch;

use crate::conflicts::{ConflictSummary, summarize_conflicts};
use crate::filesets::{FilesetReport, report_filesets};
use crate::history::History;
use crate::metrics::{self, Metrics};
use crate::path_privacy::PathPolicy;
use crate::{Access, ClusterReport, collect_report};

/// Conflicts and filesets are listed at most once in this many intervals.
const LISTING_INTERVAL_COUNT: u32 = 5;
/// A listing costs time in proportion to the conflicts, so the pause after it is at least this many times as long.
const CONFLICT_PAUSE_FACTOR: u32 = 20;

/// The path, the content type and the content.
const ASSETS: [(&str, &str, &str); 5] = [
    ("/", "text/html; charset=utf-8", include_str!("../web/index.html")),
    ("/page.css", "text/css; charset=utf-8", include_str!("../web/page.css")),
    ("/page.js", "text/javascript; charset=utf-8", include_str!("../web/page.js")),
    ("/figures.js", "text/javascript; charset=utf-8", include_str!("../web/figures.js")),
    ("/elements.js", "text/javascript; charset=utf-8", include_str!("../web/elements.js")),
];

/// With Trusted Types required and no policy, the browser refuses to parse any string of a script as HTML.
const RESPONSE_HEADERS: [(HeaderName, &str); 3] = [
    (
        header::CONTENT_SECURITY_POLICY,
        "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; \
         base-uri 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'",
    ),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::CACHE_CONTROL, "no-store"),
];

/// The body of `/state.json`.
#[derive(Serialize)]
struct Observations {
    report: Arc<ClusterReport>,
    history: History,
    /// By site name, for the sites that answer.
    conflicts: BTreeMap<String, Arc<ConflictSummary>>,
    /// Likewise.
    filesets: BTreeMap<String, Arc<Vec<FilesetReport>>>,
}

/// Serves until the process ends. `router` must have the administrator's certificate and run on tokio. `on_ready` gets
/// the bound address once the first report is available.
pub async fn run_monitor(
    router: Rc<ShardRouter>,
    access: Access,
    interval: Duration,
    on_ready: impl FnOnce(SocketAddr),
) -> io::Result<()> {
    let listener = TcpListener::bind(access.get_address()).await?;
    let (sender, receiver) = watch::channel(Observations {
        report: Arc::new(collect_report(&router).await),
        history: History::default(),
        conflicts: BTreeMap::new(),
        filesets: BTreeMap::new(),
    });
    router.runtime.spawn(poll_reports(router.clone(), sender.clone(), interval));
    router.runtime.spawn(poll_filesets(router.clone(), sender.clone(), interval, access.get_path_policy()));
    router.runtime.spawn(poll_conflicts(router.clone(), sender, interval, access.get_path_policy()));
    on_ready(listener.local_addr()?);
    axum::serve(listener, create_routes(receiver, access)).await
}

async fn poll_reports(router: Rc<ShardRouter>, observations: watch::Sender<Observations>, interval: Duration) {
    loop {
        router.runtime.sleep(interval).await;
        let report = Arc::new(collect_report(&router).await);
        observations.send_modify(|observations| {
            if report.verdict != observations.report.verdict {
                tracing::info!(verdict = ?report.verdict, summary = report.summary, "the verdict has changed");
            }
            observations.history.add_sample(&observations.report, &report);
            observations.report = report;
        });
    }
}

async fn poll_conflicts(
    router: Rc<ShardRouter>,
    observations: watch::Sender<Observations>,
    interval: Duration,
    policy: PathPolicy,
) {
    loop {
        let (report, mut conflicts) = (observations.borrow().report.clone(), BTreeMap::new());
        let mut listing_time = Duration::ZERO;
        let available_sites = report.sites.iter().filter(|site| site.unavailable_shards.is_empty());
        for site in available_sites.filter_map(|site| router.layout.find_site(&site.name)) {
            let start_time = router.runtime.get_monotonic_time();
            if let Some(summary) = summarize_conflicts(&router, site, policy).await {
                conflicts.insert(router.layout.get_site_name(site).into(), Arc::new(summary));
                listing_time = listing_time.max(router.runtime.get_monotonic_time() - start_time);
            }
        }
        observations.send_modify(|observations| observations.conflicts = conflicts);
        router.runtime.sleep((interval * LISTING_INTERVAL_COUNT).max(listing_time * CONFLICT_PAUSE_FACTOR)).await;
    }
}

async fn poll_filesets(
    router: Rc<ShardRouter>,
    observations: watch::Sender<Observations>,
    interval: Duration,
    policy: PathPolicy,
) {
    loop {
        let report = observations.borrow().report.clone();
        let available_sites = report.sites.iter().filter(|site| site.unavailable_shards.is_empty());
        let report_site = async |name: &String| {
            Some((name.clone(), Arc::new(report_filesets(&router, router.layout.find_site(name)?, policy).await?)))
        };
        let filesets = join_all(available_sites.map(|site| report_site(&site.name))).await;
        observations.send_modify(|observations| observations.filesets = filesets.into_iter().flatten().collect());
        router.runtime.sleep(interval * LISTING_INTERVAL_COUNT).await;
    }
}

fn create_routes(observations: watch::Receiver<Observations>, access: Access) -> Router {
    let mut routes = Router::new().route("/metrics", get(serve_metrics)).route("/state.json", get(serve_state));
    for (path, content_type, content) in ASSETS {
        routes = routes.route(path, get(([(header::CONTENT_TYPE, content_type)], content)));
    }
    routes.layer(middleware::from_fn_with_state(access, guard_request)).with_state(observations)
}

async fn guard_request(State(access): State<Access>, request: Request, next: Next) -> Response {
    match access.check_request(request.headers()) {
        Ok(()) => (RESPONSE_HEADERS, next.run(request).await).into_response(),
        Err((status, reason)) => {
            (status, [(header::WWW_AUTHENTICATE, "Basic realm=\"PandoFS\"")], reason).into_response()
        }
    }
}

async fn serve_metrics(State(observations): State<watch::Receiver<Observations>>) -> Response {
    let Observations { report, conflicts, filesets, .. } = &*observations.borrow();
    let text =
        Metrics { report: report.clone(), conflicts: conflicts.clone(), filesets: filesets.clone() }.encode_text();
    ([(header::CONTENT_TYPE, metrics::CONTENT_TYPE)], text).into_response()
}

async fn serve_state(State(observations): State<watch::Receiver<Observations>>) -> Response {
    Json(&*observations.borrow()).into_response()
}
