//! Who may read from the monitor. Without a password it serves only loopback, because the page shows file names.

use std::net::{IpAddr, SocketAddr};

use axum::http::{HeaderMap, StatusCode};
use axum_extra::headers::authorization::Basic;
use axum_extra::headers::{Authorization, HeaderMapExt, Host};

use crate::path_privacy::PathPolicy;

/// Guessing is not rate-limited, so the password must be too long for it.
const MIN_PASSWORD_LENGTH: usize = 16;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum AccessError {
    #[error("{0} is not a loopback address, so a password is required")]
    MissingPassword(IpAddr),
    #[error("the password has {0} characters; expected at least {MIN_PASSWORD_LENGTH}")]
    ShortPassword(usize),
}

/// An address to listen on, with a password if it needs one.
#[derive(Clone, Copy)]
pub struct Access {
    address: SocketAddr,
    /// Hashes are compared in constant time.
    password_hash: Option<blake3::Hash>,
}

impl Access {
    pub fn new(address: SocketAddr, password: Option<&str>) -> Result<Self, AccessError> {
        match password.map(|password| password.chars().count()) {
            None if !address.ip().is_loopback() => Err(AccessError::MissingPassword(address.ip())),
            Some(length) if length < MIN_PASSWORD_LENGTH => Err(AccessError::ShortPassword(length)),
            _ => Ok(Self { address, password_hash: password.map(|password| blake3::hash(password.as_bytes())) }),
        }
    }

    pub(crate) fn get_address(&self) -> SocketAddr {
        self.address
    }

    pub(crate) fn get_path_policy(&self) -> PathPolicy {
        if self.password_hash.is_some() { PathPolicy::All } else { PathPolicy::PublicOnly }
    }

    /// Without a password, `Host` must name loopback too, or a foreign page could read this one by DNS rebinding.
    pub(crate) fn check_request(&self, headers: &HeaderMap) -> Result<(), (StatusCode, &'static str)> {
        let Some(expected_hash) = self.password_hash else {
            let is_local = headers.typed_get::<Host>().is_some_and(|host| is_loopback_name(host.hostname()));
            let refusal = "Without --password-file, the Host header must be localhost or a loopback address.\n";
            return is_local.then_some(()).ok_or((StatusCode::FORBIDDEN, refusal));
        };
        let hash = headers.typed_get::<Authorization<Basic>>().map(|basic| blake3::hash(basic.password().as_bytes()));
        (hash == Some(expected_hash))
            .then_some(())
            .ok_or((StatusCode::UNAUTHORIZED, "The password is missing or wrong.\n"))
    }
}

fn is_loopback_name(name: &str) -> bool {
    name.eq_ignore_ascii_case("localhost")
        || name.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

#[cfg(test)]
mod tests {
    use axum::http::header::HOST;

    use super::*;

    const PASSWORD: &str = "0123456789abcdef";

    fn check_request(access: Access, host: &str, password: Option<&str>) -> Result<(), u16> {
        let mut headers = HeaderMap::from_iter([(HOST, host.parse().unwrap())]);
        password.into_iter().for_each(|password| headers.typed_insert(Authorization::basic("any", password)));
        access.check_request(&headers).map_err(|(status, _)| status.as_u16())
    }

    #[test]
    fn any_address_but_loopback_needs_a_long_password() {
        let address: SocketAddr = "0.0.0.0:7180".parse().unwrap();
        assert_eq!(Access::new(address, None).err(), Some(AccessError::MissingPassword(address.ip())));
        assert_eq!(Access::new(address, Some("")).err(), Some(AccessError::ShortPassword(0)));
        let access = Access::new(address, Some(PASSWORD)).unwrap();
        let results =
            [None, Some("wrong"), Some(PASSWORD)].map(|password| check_request(access, "localhost", password));
        assert_eq!(results, [Err(401), Err(401), Ok(())]);
    }

    #[test]
    fn without_a_password_the_host_must_be_loopback() {
        let access = Access::new("127.0.0.1:7180".parse().unwrap(), None).unwrap();
        let hosts = ["localhost:7180", "127.0.0.1", "[::1]:80", "localhost.invalid"];
        assert_eq!(hosts.map(|host| check_request(access, host, None)), [Ok(()), Ok(()), Ok(()), Err(403)]);
    }
}
