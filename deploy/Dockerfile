# From the repository's root: docker build -f deploy/Dockerfile -t tessaly-pay:0.5.0 .
#
# NOT TESTED: the image has never been built. The archive that it unpacks is tested by ReleaseIT.

FROM maven:3.9-eclipse-temurin-25 AS build
WORKDIR /source
COPY . .
RUN mkdir /release && tar -xzf "$(scripts/release.sh)" -C /release --strip-components=1

FROM eclipse-temurin:25-jre
RUN useradd --uid 10001 tpay && install -d -o tpay -m 700 /var/lib/tpay
COPY --from=build /release /opt/tessaly-pay
ENV PATH=/opt/tessaly-pay:$PATH
USER 10001
WORKDIR /var/lib/tpay
VOLUME /var/lib/tpay
EXPOSE 7101 7201
ENTRYPOINT ["tpay"]
CMD ["--help"]
