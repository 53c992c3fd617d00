cmake_minimum_required(VERSION 3.13)
project(zone CXX)
find_package(ringkv 1.2 REQUIRED)

add_executable(zone_shared zone.cc)
target_link_libraries(zone_shared ringkv::ringkv)
add_executable(zone_static zone.cc)
target_link_libraries(zone_static ringkv::ringkv_static)
